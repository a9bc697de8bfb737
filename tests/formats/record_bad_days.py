"""Stores passes with a bad day, as releases 0.9.0 and 0.10.0 knew their files.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record_bad_days.py tests/formats/bad-days-RELEASE.tar.xz'

Run it with that release installed. tests/python/test_stored_bad_days.py reads the same files.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import write_deltalake
from story import run

import paceline

# The job stores whole paths, and these lead to the working folder on any machine.
HERE = Path("/proc/self/cwd")
DAILY = "parquet", "text", "table"


def put(path, day):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": [day] * 4}), path)


def arrive(day):
    put(f"parquet/day={day}/a.parquet", day)
    (text := Path(f"text/day={day}/a.txt")).parent.mkdir(parents=True)
    text.write_text(f"{day}\n" * 4)
    os.utime(text, (0, 0))  # Or a pass would wait for it to rest.
    rows = pa.table({"id": [day] * 4, "day": [day] * 4})
    write_deltalake("table", rows, mode="append", partition_by=["day"])


def train(job, name, place=None, **options):
    """Returns the days that it has trained."""
    kind = paceline.TablePass if name == "table" else paceline.FilePass
    days = set()
    with paceline.connect(job, name="w") as worker:
        for step, batch in worker.steps(kind(name, HERE / (place or name), 4, **options)):
            days |= set(map(int, batch if name == "text" else batch["id"].to_pylist()))
            step.push().wait(60)
    return sorted(days)


def record_days(job):
    for checkpoint, days in ("early", [0]), ("late", [1, 2]):
        for day in days:
            arrive(day)
        for name in DAILY:
            assert train(job, name) == days
        paceline.checkpoint(checkpoint, job)


def record_exclusions_and_moves(job):
    for name in DAILY:
        paceline.exclude(name, HERE / name / "day=1", job)
    paceline.restore("early", job, replace=True)

    put("moved/state=new/day=0/a.parquet", 0)
    assert train(job, "moved", columns=["id", "day"]) == [0]
    os.renames("moved/state=new/day=0", "moved/state=done/day=0")
    put("moved/state=new/day=1/a.parquet", 1)
    assert train(job, "moved", columns=["id", "day"]) == [1]

    put("store/day=3/a.parquet", 3)
    Path("current").symlink_to("store/day=3")
    assert train(job, "linked", "store/../current") == [3]


def main(archive):
    run("job", "up", "--shards", 1, "--replicas", 1, "--set", "silent_timeout=60")
    try:
        record_days("job")
        if has_exclusions := hasattr(paceline, "exclude"):
            record_exclusions_and_moves("job")
    finally:
        run("job", "down")
    shutil.rmtree("job/logs" if has_exclusions else "job")
    for file in [*Path("job/run").glob("*.pid"), *Path("job").glob("home")]:
        file.unlink()  # It names the machine's boot or disk.
    anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
    subprocess.run(["tar", *anonymous, "-SI", "xz -9", "-cf", archive, "."], check=True)


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main(target)
