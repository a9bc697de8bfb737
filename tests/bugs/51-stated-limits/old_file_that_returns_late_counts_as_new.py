"""A packed file that release 0.7.0 trained returns unpacked, after the pass's first listing since
the upgrade. Another file that begins alike has come in between, so the old one counts as new.
The control has no such file, and sets it aside.

Promise: docs/data-sources.md (Passes from before 0.8.0)
"""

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
    return sorted(again) != ([] if control else list(range(1000, 1200)))


verdict.conclude(verdict.on_patient_cluster, main)
