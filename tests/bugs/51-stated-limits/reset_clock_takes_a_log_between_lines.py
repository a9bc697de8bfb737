"""A file server's clock was reset to 1970. A pass takes text whose writer has paused at the end of
a line, so the rest is set aside. In the control the clocks agree.

Promise: docs/data.md (Files that are being written): plain text must rest for ten seconds
"""
# Open: lost data, with a warning.

import os
import time

import paceline

import verdict


def main(job, folder, control):
    with paceline.connect(job) as worker:
        written = time.monotonic()
        (file := folder / "day1.txt").write_text("1000001\n1000002\n")
        os.utime(file, (time.time() if control else 60,) * 2)
        step, _ = next(worker.steps(paceline.FilePass("logs", folder, batch=2)))
        rest = time.monotonic() - written
        step.push()
    print(f"the lines came after a rest of {rest:.1f} s")
    return rest < 9


verdict.conclude(verdict.on_patient_cluster, main)
