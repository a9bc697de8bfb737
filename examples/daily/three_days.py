"""Three simulated days of an ad team's loop, on a cluster of its own: python three_days.py

Parquet files arrive, two trainers take them up, and a server follows. On the second day a file has
wrong labels, and the job is rolled back. No process is restarted.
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

    def __init__(self, folder: Path, trainers: list["subprocess.Popen[str]"]) -> None:
        self.folder, self.trainers = folder, trainers

    def add(self, day: int, hour: int, wrong: bool = False) -> Path:
        path = self.folder / f"day={day}" / f"{hour:02}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(clicks(day, hour, wrong), path, row_group_size=1000)
        self.wait_until_trained()
        return path

    def wait_until_trained(self) -> None:
        rows = ROWS_A_FILE * len(list(self.folder.rglob("*.parquet")))
        while paceline.status()["examples"] < rows:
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


def run_days(home: Path, inbox: Inbox, server: "subprocess.Popen[str]") -> None:
    exports: list[Path] = []
    for day in (1, 2, 3):
        report("morning", server, day)
        inbox.add(day, hour=9)
        usual = report("noon", server, day)
        suspect = inbox.add(day, hour=13, wrong=day == 2)
        if report("afternoon", server, day) > 1.2 * usual:
            # The file goes first, or it would be trained again, as the morning's will be.
            suspect.unlink()
            paceline.restore(home / "checkpoints", replace=True)
            inbox.wait_until_trained()
            report("rolled back", server, day)
        inbox.add(day, hour=17)
        report("night", server, day)
        paceline.checkpoint(home / "checkpoints", keep=2)
        exports.append(home / f"day{day}.safetensors")
        paceline.export(exports[-1], since=exports[-2] if day > 1 else None, averaged=True)

    offline, table = ClickModel().eval(), clicks(3, hour=24)
    pt.load(offline, *exports)
    torch.testing.assert_close(offline(ids_in(table)).sigmoid(), ask(server, table))
    print("the first export and its two increments predict as the server does")


def main() -> None:
    with tempfile.TemporaryDirectory() as home, paceline.local_cluster() as job:
        os.environ.update(PACELINE_JOB=job, OMP_NUM_THREADS="1")
        folder = Path(home, "clicks")
        with running("train.py", folder) as first, running("train.py", folder) as second:
            inbox = Inbox(folder, [first, second])
            inbox.add(day=0, hour=17)  # A server needs a model to follow.
            with running("serve.py") as server:
                run_days(Path(home), inbox, server)
            with paceline.connect() as worker:
                worker.stop_job()


if __name__ == "__main__":
    main()
