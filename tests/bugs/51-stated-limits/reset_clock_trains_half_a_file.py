"""A file server's clock was reset to 1970. A pass takes text that was written a moment ago and
ends amid a line, with no rest. In the control the clocks agree.

Promise: docs/data.md (Files that are being written): plain text must rest for ten seconds
"""

import os
import time

import paceline

import verdict


def main(job, folder, control):
    with paceline.connect(job) as worker:
        written = time.monotonic()
        (file := folder / "day1.txt").write_text("1000001\n1000002\n100")
        os.utime(file, (time.time() if control else 60,) * 2)
        for step, batch in worker.steps(paceline.FilePass("logs", folder, batch=3, wait=60)):
            rest = time.monotonic() - written
            step.push()
            print(f"{batch} came after a rest of {rest:.1f} s")
            return rest < 9
    raise AssertionError("no batch came")


verdict.conclude(verdict.on_patient_cluster, main)
