"""How far a follower lags behind one shard that is 90% full, while rows change at a steady pace.

python benchmarks/full_follower.py MEGABYTES_OF_ROWS [--dim 64] [--changed 0.05] [--seconds 30]

`--changed` is the part of the rows that is pushed to each second.
It needs three times the rows' memory.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import paceline

STEP_VALUES, STEPS_PER_SECOND = 2_000_000, 5


def run(job: Path, *words: str) -> None:
    command = [sys.executable, "-m", "paceline", *words, "--job", str(job)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def measure(job: Path, rows: int, options: argparse.Namespace) -> str:
    random, done = np.random.default_rng(1), threading.Event()
    with paceline.connect(job) as worker:
        table = worker.sparse("ads", dim=options.dim, optimizer=paceline.Adagrad())

        def push(keys: np.ndarray) -> None:
            gradient = np.ones((len(keys), options.dim), np.float32)
            worker.begin().push({table: (keys, gradient)}, examples=1).wait()

        def train() -> None:
            due = time.monotonic()
            while not done.wait(max((due := due + 1 / STEPS_PER_SECOND) - time.monotonic(), 0)):
                push(random.integers(rows, size=int(rows * options.changed / STEPS_PER_SECOND)))

        for keys in np.array_split(np.arange(rows), rows * options.dim // STEP_VALUES + 1):
            push(keys)
        trainer = threading.Thread(target=train)
        trainer.start()
        try:
            began = time.monotonic()
            with paceline.follow(job, timeout=3 * options.seconds) as follower:
                ready, lags = time.monotonic(), []
                while time.monotonic() < ready + options.seconds:
                    lags.append(follower.staleness)
                    time.sleep(0.05)
        except paceline.Unavailable as error:
            return f"no first copy: {error}"
        finally:
            done.set()
            trainer.join()
    lag = f"{np.median(lags):.2f} s, and {max(lags):.2f} s at most"
    return f"ready after {ready - began:.1f} s, then behind by {lag}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("megabytes", type=int)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--changed", type=float, default=0.05)
    parser.add_argument("--seconds", type=float, default=30)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        job = Path(folder, "job")
        one_replica = ["--shards=1", "--replicas=1", "--spares=0"]
        run(job, "up", *one_replica, "--durability=memory", "--checkpoint-every=0")
        run(job, "down")
        file, memory = job / "job.toml", int(options.megabytes * 2 / 0.9)
        file.write_text(file.read_text().replace("memory_mb = 0", f"memory_mb = {memory}"))
        run(job, "up")
        nodes = [node["pid"] for node in paceline.status(job)["nodes"] if node.get("pid")]
        try:
            rows = (options.megabytes << 20) // (8 * options.dim + 16)
            print(f"{options.megabytes} MB x {options.dim}: {measure(job, rows, options)}")
        finally:
            for pid in nodes:  # `down` would first write the replica to disk.
                os.kill(pid, signal.SIGKILL)
            run(job, "down", "--force")


if __name__ == "__main__":
    main()
