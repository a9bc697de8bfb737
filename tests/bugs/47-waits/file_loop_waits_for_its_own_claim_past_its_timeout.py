"""A loop over a FilePass with a timeout of milliseconds blocked for up to 4 s, on a healthy job.

A repeat started the survey afresh, so with a timeout below a commit's time it never began.
With --control the timeout is 2 s.

Kind: stall
Promise: P5, and docs/python.md: Unavailable once "a timeout= passed", "and the call can be
  repeated".
Cause: a claim of files that timed out may land, and the next survey waited for it.
"""

import os
import time

import paceline

from verdict import conclude, on_cluster


def main(job, folder, control):
    files = folder / "files"
    files.mkdir()
    for i in range(5):
        (files / f"{i}.txt").write_text("".join(f"{i * 300 + n}\n" for n in range(300)))
        os.utime(files / f"{i}.txt", (1e9, 1e9))
    with paceline.connect(job, "w") as worker:
        table = worker.dense("w", 1)
        for n, limit in enumerate([2] if control else [0.003, 0.002, 0.001, 0.0005, 0.0002] * 3):
            loop = worker.steps(paceline.FilePass(f"e{n}", files, 4), timeout=limit)
            end, longest, step = time.monotonic() + 30, 0, None
            while step is None and time.monotonic() < end and longest < limit + 2:
                began = time.monotonic()
                try:
                    step, _ = next(loop)
                    step.push({table: [1]})
                except paceline.Unavailable:
                    pass
                longest = max(longest, time.monotonic() - began)
            loop.close()
            print(f"timeout {limit}: the longest call took {longest:.2f} s")
            if longest >= limit + 2 or step is None:
                return True
    return False


if __name__ == "__main__":
    conclude(on_cluster, main)
