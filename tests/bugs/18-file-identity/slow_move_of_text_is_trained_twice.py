"""A trained text file is moved to another disk or folder of the pass, and the copy takes over ten
seconds. The pass takes the half-made copy for a live log, and trains its lines a second time, with
no warning. So it does with the copy that logrotate's `copytruncate` makes of a large log
(--copytruncate), and with a fresh download to a new folder while a run starts (--download).
With --control the copy takes 3 s.
"""
# Variants: --copytruncate --download

import shutil
import sys
import threading
import time

import numpy as np

import paceline

from verdict import conclude, on_cluster

LINES = 20_000
BLOCKS = 160


def main(job, scratch, control):
    for folder in "new", "old":
        (scratch / folder).mkdir()
    source = scratch / "new/clicks.log"
    rotates, downloads = "--copytruncate" in sys.argv, "--download" in sys.argv
    target = scratch / ("new/clicks.log.1" if rotates else "old/clicks.log")
    source.write_text("".join(f"{row},some,fields\n" for row in range(LINES)))
    data = source.read_bytes()

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            files = paceline.FilePass("clicks", scratch, batch=1024)
            for step, lines in worker.steps(files):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})

    def copy():
        block = len(data) // BLOCKS + 1
        with target.open("wb", buffering=0) as file:
            for first in range(0, len(data), block):
                file.write(data[first : first + block])
                time.sleep((3 if control else 16) / BLOCKS)
        if rotates:
            source.write_bytes(b"")
        elif not downloads:
            shutil.copystat(source, target)
            source.unlink()

    train()
    if downloads:
        source.unlink()
    (copier := threading.Thread(target=copy)).start()
    time.sleep(0.5)
    train()
    copier.join()
    train()

    counts = paceline.observe(job).read({"seen": np.arange(LINES)})["seen"].ravel()
    print(f"expected: each of the {LINES} lines is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
