"""Three simulated days of an ad team's loop, on a cluster of its own: python three_days.py

Parquet files arrive, two trainers take them up, and a server gets each model that passes a check.
On the second day a file has wrong labels. Its model is never served: the file is excluded, and the
job is rolled back. No process is restarted.

Given an unused s3://BUCKET/FOLDER, it keeps the data, the checkpoints and the exports there.
"""

import json
import math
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
from torch.nn.functional import binary_cross_entropy, binary_cross_entropy_with_logits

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
        self.rows = 0

    def add(self, day: int, hour: int, wrong: bool = False) -> str:
        path = f"{self.folder}/day={day}/{hour:02}.parquet"
        with fsspec.open(path, "wb") as file:
            pq.write_table(clicks(day, hour, wrong), file, row_group_size=1000)
        self.rows += ROWS_A_FILE
        self.wait_until_trained()
        return path

    def exclude(self, path: str) -> None:
        paceline.exclude("clicks", path)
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


def validate(day: int, *exports: str) -> float:
    model, held_out = ClickModel().eval(), clicks(day, hour=24)
    pt.load(model, *exports)
    with torch.no_grad():
        return binary_cross_entropy_with_logits(model(ids_in(held_out)), clicks_in(held_out)).item()


def release(path: str, day: int, served_loss: float) -> bool:
    """Exports the model, and has it served unless it is clearly worse than what is served."""
    paceline.export(path, averaged=True)
    is_good = validate(day, path) < 1.2 * served_loss
    if is_good:
        paceline.promote(path)
    return is_good


def go_on_without(path: str, series: str, inbox: Inbox) -> None:
    inbox.exclude(path)  # First, or it would be trained again, as the files before it will be.
    bad = set(paceline.exclude("clicks"))  # An earlier rollback has left its own in the series.
    clean = [
        it for it in paceline.list_checkpoints(series) if bad.isdisjoint(it["files"]["clicks"])
    ]
    paceline.restore(clean[-1]["path"], replace=True)
    inbox.wait_until_trained()


def run_days(home: str, inbox: Inbox, server: "subprocess.Popen[str]") -> None:
    nights: list[str] = []
    for day in (1, 2, 3):
        served = report("morning", server, day)
        for hour, event in (9, "noon"), (13, "afternoon"), (17, "night"):
            latest = inbox.add(day, hour, wrong=(day, hour) == (2, 13))
            if not release(f"{home}/day{day}-{event}.safetensors", day, served):
                report("held back", server, day)
                go_on_without(latest, f"{home}/checkpoints", inbox)
                release(f"{home}/day{day}-{event}-again.safetensors", day, served)
            served = report(event, server, day)
        paceline.checkpoint(f"{home}/checkpoints", keep=2)
        nights.append(f"{home}/day{day}.safetensors")
        paceline.export(nights[-1], since=nights[-2] if day > 1 else None, averaged=True)

    torch.testing.assert_close(validate(3, *nights), served, rtol=1e-5, atol=0)
    print("the first night's export and its two increments predict as the server does")


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch, paceline.local_cluster() as job:
        os.environ.update(PACELINE_JOB=job, OMP_NUM_THREADS="1")
        home = sys.argv[1].rstrip("/") if len(sys.argv) > 1 else scratch
        folder = f"{home}/clicks"
        with running("train.py", folder) as first, running("train.py", folder) as second:
            inbox = Inbox(folder, [first, second])
            inbox.add(day=0, hour=17)
            release(f"{home}/day0.safetensors", day=0, served_loss=math.inf)
            with running("serve.py") as server:
                run_days(home, inbox, server)
            with paceline.connect() as worker:
                worker.stop_job()


if __name__ == "__main__":
    main()
