"""Stores jobs whose rates must go on. Run it with the Python of release 0.7.0, and of 0.8.0:

    python tests/formats/record_rates.py tests/formats/rates-0.7.0.tar.xz

The archive has a checkpoint for each story of rates_story.py, and for each script
tests/bugs/41-rates/upgrade_*.py that begins under that release.
"""

import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rates_story

import paceline

BUGS = Path(__file__).absolute().parents[1] / "bugs"


def record_scripts(folder):
    environment = os.environ | {"PYTHONPATH": str(BUGS / "support"), "RECORD_INTO": str(folder)}
    commands = [
        [sys.executable, script, *variant.split()]
        for script in BUGS.glob("41-rates/upgrade_*.py")
        if ('release="0.8.0"' in script.read_text()) == (paceline.__version__ == "0.8.0")
        for variant in ["", *" ".join(re.findall("# Variants: (.*)", script.read_text())).split()]
    ]
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda it: subprocess.run(it, env=environment, check=True), commands))


def record_stories(folder):
    for story in rates_story.STORIES:
        with paceline.local_cluster(1, replicas=1, spares=0, mode="lockstep") as job:
            print(story, "has trained at", rates_story.begin(job, story, folder))
            paceline.checkpoint(folder / story, job)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        record_stories(Path(scratch))
        record_scripts(scratch)
        anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
        packing = "-I", "xz -9", "-cf", sys.argv[1], "-C", scratch, "."
        subprocess.run(["tar", *anonymous, *packing], check=True)
