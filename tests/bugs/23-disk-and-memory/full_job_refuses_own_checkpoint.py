"""O25, O28: a job with many small tables cannot be rolled back to the checkpoint it has just saved.

Small tables grow in jumps, and tables of one size jump in the same round, past the eighth by which
a shard may pass its limit. No push is refused. The control pushes half as many rows.

With `--second-page` there is room until every table begins its second page of rows.
"""

# Variants: --second-page

import os
import subprocess
import sys
from pathlib import Path

import numpy as np

import paceline

import verdict


def cli(line):
    return subprocess.run(f"paceline {line} --job job", shell=True, check=False).returncode


def main(folder):
    os.chdir(folder)
    memory, steps = (86, 38) if "--second-page" in sys.argv else (64, 32)
    verdict.need(cli("up --replicas 1") == 0 and cli("down") == 0, "the job does not start")
    file = Path("job/job.toml")
    file.write_text(file.read_text().replace("memory_mb = 0", f"memory_mb = {memory}"))
    verdict.need(cli("up") == 0, "the job does not start")
    try:
        with paceline.connect("job", timeout=60) as worker:
            tables = [worker.sparse(f"t{i}", dim=1) for i in range(300)]
            for step in range(steps // 2 if verdict.CONTROL else steps):
                rows = step * 300 + np.arange(300), np.ones((300, 1))
                worker.begin().push(dict.fromkeys(tables, rows)).wait(60)
    except paceline.PushRefused as refusal:
        print(refusal)
    verdict.need(cli("checkpoint saved") == 0, "no checkpoint")
    return cli("restore saved --replace") != 0


verdict.conclude(verdict.in_folder, main)
