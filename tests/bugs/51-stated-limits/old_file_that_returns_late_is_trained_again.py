"""A packed file that release 0.7.0 trained returns unpacked, after the pass's first listing since
the upgrade. Another file that begins alike has come in between, so the old one is trained again.
The control has no such file.

Promise: docs/data.md (The contract): each row is trained once
"""
# Open: wrong answer.

import lzma
import os
import subprocess
import sys
from pathlib import Path

import paceline

import verdict

FORMATS = Path(__file__).parents[2] / "formats"
sys.path.append(str(FORMATS))

from record_passes import put, text, train  # noqa: E402

NAME = "packed-finished"


def main(job, folder, control):
    os.chdir(folder)
    subprocess.run(["tar", "-xf", FORMATS / "passes-0.7.0.tar.xz"], check=True)
    paceline.restore("checkpoint", job)
    old = Path(NAME, "b.xz").rename("away.xz")  # It has the rows from 1,000 to 1,199.
    put(f"{NAME}/new", text(-1, 0))
    train(job, NAME)
    if not control:
        put(f"{NAME}/alike", text(1000, 1004) + text(5000, 5200))
        train(job, NAME)
    put(f"{NAME}/again", lzma.decompress(old.read_bytes()))
    again = train(job, NAME)
    print(f"{len(again)} old rows were trained again")
    return again


verdict.conclude(verdict.on_patient_cluster, main)
