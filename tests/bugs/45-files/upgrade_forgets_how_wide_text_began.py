"""A pass of 0.8.0 has trained a log whose lines have over 4 KiB. After the upgrade the log gains a
line and is rotated. All its old lines are trained again, and it is not named.

Either release alone sets it aside. The first loop hashes openings as 0.8.0 did. With --control
this release is on both sides of the upgrade, and with --narrow the lines are short, which holds.
Kind: wrong answer (rows are trained twice), a regression
Needs: an upgrade
Promise: docs/data.md (The contract, rule 3): "new text whose first 4 KiB after its first line are
  those of a known file, with all of its second line" is set aside.
Cause: _opening_of (python/paceline/_files/text.py) now hashes all of a long second line, so it
  never matches the `opening` that 0.8.0 stored, and no loop renews that.
"""

import os
import subprocess
import sys
from pathlib import Path

import verdict

AS_0_8_0 = """
from paceline._files import text
def opening_of(start):
    opening = start.partition(b"\\n")[2][:4096]
    return text.number_of(opening) if len(opening) == 4096 else 0
text._opening_of = opening_of
"""
TRAIN = """
import sys, paceline
with paceline.connect(sys.argv[1]) as worker:
    seen = worker.sparse("seen", dim=1)
    for step, lines in worker.steps(paceline.FilePass("clicks", sys.argv[2], batch=16)):
        step.push({seen: ([int(line.split()[0]) for line in lines], [1.0] * len(lines))})
print(int(paceline.observe(sys.argv[1]).read({"seen": list(range(100))})["seen"].sum()))
"""


def main(scratch):
    job, logs = Path(scratch, "job"), Path(scratch, "logs")

    def train(prelude=""):
        def run(program, *arguments):
            return subprocess.check_output(
                [Path(sys.prefix, "bin", program), *arguments], text=True
            )

        run("paceline", "up", "--job", job, "--shards", "1", "--replicas", "1")
        total = int(run("python", "-c", prelude + TRAIN, job, logs))
        run("paceline", "down", "--job", job)
        return total

    def write(ids):
        with open(logs / "clicks.log", "a") as log:
            log.writelines(
                f"{it} {'x' * (100 if '--narrow' in sys.argv else 5000)}\n" for it in ids
            )
        os.utime(logs / "clicks.log", (1e9, 1e9 + ids[0]))  # So that it need not rest.

    logs.mkdir()
    (logs / "other.log").write_text("200 x\n")  # A pass with no good file raises.
    os.utime(logs / "other.log", (1e9, 1e9))
    write(range(100))
    old = "" if verdict.CONTROL else AS_0_8_0
    verdict.need(train(old) == 100, "the first loop trains each line")
    verdict.need(train() == 100, "this release sees the file, and trains nothing")
    write([100])
    (logs / "clicks.log").rename(logs / "clicks-monday.log")
    twice = train() - 100
    print(f"{twice} of 100 lines were trained twice")
    return twice > 0


verdict.conclude(verdict.in_folder, main)
