"""A job has gone on from old disks, and the operator rolls it back to the newest checkpoint of its
series, which holds the lost steps. While the rollback checks that checkpoint, the scheduled
`checkpoint --keep` takes the next one. It then moves the one with lost steps to *.set-aside,
although the rollback has put up its notice. The rollback has emptied the job by then, and fails.
The job is closed to everybody, the same command cannot be repeated, and `restore SERIES --replace`
now gives the state without those steps. With --control no checkpoint is taken meanwhile.
"""

# Open: setting a checkpoint aside ignores a rollback's notice.

import os
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

import paceline

from bucket import HOST, Relay, start_bucket
from verdict import CONTROL, conclude, need


def main():
    folder = Path(tempfile.mkdtemp())
    start_bucket(folder)
    job, series = folder / "job", "s3://ads/series"
    direct = os.environ | {"AWS_ENDPOINT_URL": f"http://{HOST}:9000"}

    def run(*words):
        subprocess.run(["paceline", *words, "--job", job], env=direct, check=True)

    def train(steps):
        with paceline.connect(job) as worker:
            table = worker.dense("t", 1)
            for _ in range(steps):
                worker.begin().push({table: [1]}).wait()

    run("up", "--shards", "1", "--replicas", "1")
    train(1)
    run("down")
    subprocess.run(["cp", "-a", job, folder / "old"], check=True)
    run("up")
    train(30)
    run("checkpoint", series, "--keep", "3")
    run("down")
    for data in (folder / "old").iterdir():
        if data.is_dir() and data.name != "run":
            shutil.rmtree(job / data.name)
            subprocess.run(["cp", "-a", data, job], check=True)
    run("up")

    # The bucket is slow twice: for the new checkpoint's index, and for the rollback's second read.
    index_held, rollback_held, go_on = threading.Event(), threading.Event(), threading.Event()

    def has_begun():
        events = subprocess.run(["paceline", "events", "--job", job], capture_output=True)
        return b"began to roll" in events.stdout

    def delay(request):
        is_first_shard = request.path.endswith("000001/shard-0000")
        if request.command == "PUT" and request.path.endswith("000002/index"):
            index_held.set()
            rollback_held.wait(30)
        elif is_first_shard and not rollback_held.is_set() and has_begun():
            rollback_held.set()
            go_on.wait(30)

    Relay.before = staticmethod(delay)
    if not CONTROL:
        scheduled = subprocess.Popen(
            ["paceline", "checkpoint", series, "--keep", "3", "--job", job]
        )
        need(index_held.wait(60), "the checkpoint did not get to its index")
    wanted = f"{series}/checkpoint-000001"
    rollback = subprocess.Popen(["paceline", "restore", wanted, "--replace", "--job", job])
    if not CONTROL:
        scheduled.wait()
    go_on.set()
    code = rollback.wait()
    print("expected: the rollback succeeds, or changes nothing; seen: exit code", code)
    if code == 0:
        with paceline.observe(job) as observer:
            return observer.read({"t": None})["t"][0] != 31
    return has_begun()


if __name__ == "__main__":
    conclude(main)
