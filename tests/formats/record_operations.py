"""Stores a resharded job with the table options, promotion and exclusions that 0.10.0 brought.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record_operations.py tests/formats/operations-0.10.0.tar.xz'

Run it with release 0.10.0 installed. tests/python/test_formats.py reads the same files.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import operations_story as story
from story import run

import paceline


def record(job):
    early, late = story.CHAPTERS
    story.write_day(0)
    story.tell(job, early)
    paceline.reshard(2, job)
    with paceline.connect(job, name="w") as worker:
        story.declare(worker, late)
        worker.assign({f"{late}.erased": (story.ERASED, story.numbers(9, 2, story.DIM))})
    Path("exports").mkdir()
    paceline.export("exports/base", job)
    story.tell(job, late)
    paceline.export("exports/increment", job, since="exports/base")
    paceline.promote(story.HERE / "exports/increment", job)
    paceline.checkpoint("checkpoint", job)
    for day in 1, 2:
        story.write_day(day)


def main(archive):
    job, options = "job", ("--shards", 3, "--replicas", 1, "--mode", "lockstep")
    run(job, "up", *options, "--set", "silent_timeout=60")
    try:
        record(job)
        expected = {"tables": story.contents_of_job(job), "promoted": story.promoted(job)}
        run(job, "down")
        Path("stored").mkdir()
        subprocess.run(["cp", "-a", "--sparse=always", job, "stored"], check=True)
        run(job, "up")
        expected["going on"] = story.go_on(job)
    finally:
        run(job, "down")
    shutil.rmtree("stored/job/logs")
    for file in [*Path("stored/job/run").glob("*.pid"), Path("stored/job/home")]:
        file.unlink()  # It names the machine's boot or disk.
    for name in "exports", "checkpoint", "data":
        shutil.move(name, "stored")

    Path("unstopped").mkdir()
    os.chdir("unstopped")
    with paceline.local_cluster(3, replicas=1, mode="lockstep", silent_timeout=60) as other:
        record(other)
        assert story.go_on(other) == expected["going on"], "reading its files has changed the job"
    os.chdir("../stored")

    Path("expected.json").write_text(json.dumps(expected))
    anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
    subprocess.run(["tar", *anonymous, "-SI", "xz -9", "-cf", archive, "."], check=True)


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main(target)
