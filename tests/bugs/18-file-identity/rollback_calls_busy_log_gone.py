"""After a rollback, the worker and `events` say that a live log is gone, though it is there.

The log is busy when the worker first lists its files again. In the control it rests.
"""

# Open: expected to fail.

import subprocess
import threading
import time

import numpy as np

import paceline

import verdict


def train(job, folder, steps=None):
    time.sleep(1.1)
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=200))
        try:
            for number, (step, lines) in enumerate(loop):
                if number == steps:
                    break
                ids = np.array([int(line.split(",")[0]) for line in lines])
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)


def is_broken(job, lines):
    counts = paceline.observe(job).read({"seen": np.arange(lines)})["seen"].ravel().astype(int)
    print("lines by the times that they were trained:", np.bincount(counts))
    return (counts != 1).any()


def text(ids):
    return "".join(f"{i:06},ad{i % 7}\n" for i in ids)


def main(job, folder, control):
    def cli(*words):
        return subprocess.run(["paceline", *words, "--job", job], capture_output=True, text=True)

    def keep_writing():
        for first in range(2000, 2400, 10):
            with log.open("a") as file:
                file.write(text(range(first, first + 10)))
            time.sleep(0.1)

    data = folder / "data"
    data.mkdir()
    log = data / "clicks.log"
    (data / "old.csv").write_text(text(range(1000)))
    train(job, data)
    verdict.need(cli("checkpoint", folder / "saved").returncode == 0, "no checkpoint")
    log.write_text(text(range(1000, 2000)))
    train(job, data)
    verdict.need(cli("restore", folder / "saved", "--replace").returncode == 0, "no rollback")
    (writer := threading.Thread(target=keep_writing)).start()
    if control:
        writer.join()
    train(job, data)
    writer.join()
    said = [line for line in cli("events").stdout.splitlines() if "gone" in line]
    print(said)
    return is_broken(job, 2400) or bool(said)


verdict.conclude(verdict.on_cluster, main)
