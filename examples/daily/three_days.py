"""Three simulated days of an ad team's loop, on a cluster of its own: python three_days.py

Parquet files arrive, two trainers take them up, and a server follows. On the second day a file has
wrong labels, and the job is rolled back. No process is restarted.

Given an unused s3://BUCKET/FOLDER, it keeps the data, the checkpoints and the exports there.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import fsspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from model import FEATURES, ClickModel, clicks_in, ids_in
from torch import Tensor
from torch.nn.functional import binary_cross_entropy

import paceline
import paceline.torch as pt

USERS, ADS_A_DAY, ROWS_A_FILE = 200, 50, 10_000
APPEAL = np.random.default_rng(0).normal(0, 1.5, USERS + 4 * ADS_A_DAY)


def clicks(day: int, hour: int, wrong: bool = False) -> pa.Table:
    """Each day has new ads."""
    random = np.random.default_rng([day, hour])
    user = random.integers(USERS, size=ROWS_A_FILE)
    ad = USERS + day * ADS_A_DAY + random.integers(ADS_A_DAY, size=ROWS_A_FILE)
    click = random.logistic(size=ROWS_A_FILE) < APPEAL[user] + APPEAL[ad]
    return pa.table({"user": user, "ad": ad, "click": click != wrong})


@contextmanager
def running(script: str, *arguments: object) -> Iterator["subprocess.Popen[str]"]:
    command = [sys.executable, str(Path(__file__).with_name(script)), *map(str, arguments)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
        try:
            yield process
        except BaseException:
            process.kill()
            raise
    if process.returncode != 0:
        sys.exit(f"{script} failed")


class Inbox:
    """The folder that the trainers watch."""

    def __init__(self, folder: str, trainers: list["subprocess.Popen[str]"]) -> None:
        self.folder, self.trainers = folder, trainers
        self.files, _ = fsspec.url_to_fs(folder)
        self.rows = 0

    def add(self, day: int, hour: int, wrong: bool = False) -> str:
        path = f"{self.folder}/day={day}/{hour:02}.parquet"
        with fsspec.open(path, "wb") as file:
            pq.write_table(clicks(day, hour, wrong), file, row_group_size=1000)
        self.rows += ROWS_A_FILE
        self.wait_until_trained()
        return path

    def remove(self, path: str) -> None:
        self.files.rm_file(path)
        self.rows -= ROWS_A_FILE

    def wait_until_trained(self) -> None:
        while paceline.status()["examples"] < self.rows:
            if any(trainer.poll() is not None for trainer in self.trainers):
                sys.exit("a trainer has failed")
            time.sleep(0.2)


def ask(server: "subprocess.Popen[str]", table: pa.Table) -> Tensor:
    assert server.stdout is not None
    request = {name: table[name].to_pylist() for name in FEATURES}
    print(json.dumps({**request, "latest": True}), file=server.stdin, flush=True)
    return torch.tensor(json.loads(server.stdout.readline()))


def report(event: str, server: "subprocess.Popen[str]", day: int) -> float:
    held_out = clicks(day, hour=24)
    loss = binary_cross_entropy(ask(server, held_out), clicks_in(held_out)).item()
    examples = paceline.status()["examples"]
    print(f"day {day}, {event}: {examples} examples trained, served loss {loss:.4f}", flush=True)
    return loss


def run_days(home: str, inbox: Inbox, server: "subprocess.Popen[str]") -> None:
    exports: list[str] = []
    for day in (1, 2, 3):
        report("morning", server, day)
        inbox.add(day, hour=9)
        usual = report("noon", server, day)
        suspect = inbox.add(day, hour=13, wrong=day == 2)
        if report("afternoon", server, day) > 1.2 * usual:
            # The file goes first, or it would be trained again, as the morning's will be.
            inbox.remove(suspect)
            paceline.restore(f"{home}/checkpoints", replace=True)
            inbox.wait_until_trained()
            report("rolled back", server, day)
        inbox.add(day, hour=17)
        report("night", server, day)
        paceline.checkpoint(f"{home}/checkpoints", keep=2)
        exports.append(f"{home}/day{day}.safetensors")
        paceline.export(exports[-1], since=exports[-2] if day > 1 else None, averaged=True)

    offline, table = ClickModel().eval(), clicks(3, hour=24)
    pt.load(offline, *exports)
    torch.testing.assert_close(offline(ids_in(table)).sigmoid(), ask(server, table))
    print("the first export and its two increments predict as the server does")


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch, paceline.local_cluster() as job:
        os.environ.update(PACELINE_JOB=job, OMP_NUM_THREADS="1")
        home = sys.argv[1].rstrip("/") if len(sys.argv) > 1 else scratch
        folder = f"{home}/clicks"
        with running("train.py", folder) as first, running("train.py", folder) as second:
            inbox = Inbox(folder, [first, second])
            inbox.add(day=0, hour=17)  # A server needs a model to follow.
            with running("serve.py") as server:
                run_days(home, inbox, server)
            with paceline.connect() as worker:
                worker.stop_job()


if __name__ == "__main__":
    main()
