"""A text file is downloaded in two ranges into a preallocated file, whose gaps read as zeros and
are not reported as holes. After ten seconds the pass cuts it as if it were a live log, though it
has never grown. Lines are lost for good, and status ends with no warning.
With --control the download takes 4 s.
"""

import os
import threading
import time

import numpy as np

import paceline

from verdict import conclude, on_cluster

LINES = 550_000
BLOCKS = 100


def main(job, scratch, control):
    data = "".join(f"{row},some,fields\n" for row in range(LINES)).encode()
    (path := scratch / "clicks.csv").write_bytes(bytes(len(data)))

    def fetch(begin, end, seconds):
        block = (end - begin) // BLOCKS + 1
        with path.open("r+b") as file:
            for first in range(begin, end, block):
                os.pwrite(file.fileno(), data[first : min(first + block, end)], first)
                time.sleep(seconds / BLOCKS)

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", scratch, batch=8192)):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})

    half = len(data) // 2
    ranges = (0, half, 4 if control else 19), (half, len(data), 4 if control else 7)
    threads = [threading.Thread(target=fetch, args=each) for each in ranges]
    for thread in threads:
        thread.start()
    train()
    for thread in threads:
        thread.join()
    train()

    counts = paceline.observe(job).read({"seen": np.arange(LINES)})["seen"].ravel()
    print(f"expected: each of the {LINES} lines is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
