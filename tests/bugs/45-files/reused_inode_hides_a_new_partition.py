"""Each day, yesterday's partition is deleted and a Parquet file is copied with its time (cp -p,
rsync -a, tar x) into today's. The file system hands out the same inode again, as ext4 does, so the
pass takes it for a rename and trains nothing, with no warning. The control copies without the time.

Promise: docs/data-sources.md (Files): a copy in another partition is new.
"""
# Uses loop devices

import shutil
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict
from skips import skipping


def main(job, scratch, control):
    pq.write_table(pa.table({"id": range(3)}), scratch / "blob.parquet")
    days, inodes = [], set()
    (table := scratch / "table").mkdir()
    mount = "truncate -s 32M image && mkfs.ext4 -q -F image && mount -o loop image table"
    subprocess.run(mount, shell=True, check=True, cwd=scratch)
    for day in range(1, 7):
        (folder := table / f"day={day}").mkdir()
        (shutil.copy if control else shutil.copy2)(scratch / "blob.parquet", folder)
        inodes.add((folder / "blob.parquet").stat().st_ino)
        with paceline.connect(job) as worker:
            loop = worker.steps(paceline.FilePass("clicks", table, 8))
            days += [batch["day"][0].as_py() for _, batch in skipping(loop)]
        shutil.rmtree(folder)
    verdict.need(len(inodes) < 6, "an inode is used again")
    print("expected: days 1 to 6\nseen:", days)
    return days != list(range(1, 7))


verdict.conclude(verdict.on_patient_cluster, main)
