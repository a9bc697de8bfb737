"""`paceline checkpoint --every` saves one more after each restore."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import paceline


def test_a_schedule_saves_after_the_restore_of_a_rebuilt_job(up, tmp_path):
    def await_checkpoint(number):
        deadline = time.monotonic() + 60
        while not (tmp_path / f"series/checkpoint-{number:06}").exists():
            assert time.monotonic() < deadline
            time.sleep(0.1)

    cluster = up(patient=True, shards=1, replicas=1)
    with cluster.connect("w") as worker:
        table = worker.dense("t", 1)
        for _ in range(30):  # So that the rollback has a later version than the restore.
            worker.assign({table: [1]})
    paceline.checkpoint(tmp_path / "saved", cluster.job)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    program = Path(sys.executable).with_name("paceline")
    command = [program, "checkpoint", tmp_path / "series", "--every=3600", "--job", cluster.job]
    with subprocess.Popen(command) as schedule:
        try:
            await_checkpoint(1)
            cluster.run("down")
            shutil.rmtree(cluster.job)
            up(shards=1, replicas=1)
            paceline.restore(tmp_path / "saved", cluster.job)
            await_checkpoint(2)
        finally:
            schedule.kill()
