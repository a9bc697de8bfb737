"""Over text files, a schedule follows the lines that were trained, whatever their bytes."""

import gzip
import os
from functools import partial
from itertools import islice

import pytest
import torch
from torch import nn
from torch_support import in_threads, patient_job, sgd  # noqa: F401

import paceline
import paceline.torch as pt

LINES, BATCH = 240, 4


@pytest.fixture
def logs(tmp_path):
    (folder := tmp_path / "logs").mkdir()
    for name, width in ("a.txt", 300), ("b.txt", 8), ("c.txt.gz", 60):
        text = "".join(f"{name} {line:{width}}\n" for line in range(LINES // 3)).encode()
        (folder / name).write_bytes(gzip.compress(text) if name.endswith("gz") else text)
        os.utime(folder / name, (0, 0))  # Text that is fresh waits its turn.
    return paceline.FilePass("logs", folder, BATCH)


def launch(job, logs, count, steps=None):
    """By worker: each step's position, lines and clock, and the position after the loop."""

    def script(worker):
        with worker:
            model, seen = nn.Linear(1, 1), []
            optimizer = pt.Optimizer(sgd(model), model, worker, workers=2)
            schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
            for lines in islice(optimizer.steps(logs), steps):
                seen.append((optimizer.clock, schedule.last_epoch, len(lines)))
                optimizer.zero_grad()
                model(torch.ones(1)).sum().backward()
                optimizer.step()
                schedule.step()
            return seen, schedule.last_epoch

    return in_threads(*[partial(script, paceline.connect(job)) for _ in range(count)])


def assert_follows_lines(results):
    steps = [step for seen, _ in results for step in seen]
    for clock, position, _ in steps:
        assert position == sum(lines for at, _, lines in steps if at < clock) // (2 * BATCH)


@pytest.mark.parametrize("mode", ["lockstep", "async"])
def test_every_worker_ends_the_pass_where_ddp_would(job, logs, mode):
    paceline.set_mode(mode, job)
    results = launch(job, logs, 2)
    assert [end for _, end in results] == [LINES // BATCH // 2] * 2
    if mode == "lockstep":
        assert_follows_lines(results)


def test_the_count_survives_a_restart_and_goes_back_with_a_rollback(job, logs, tmp_path):
    first = launch(job, logs, 1, steps=26)
    paceline.checkpoint(tmp_path / "saved", job)
    launch(job, logs, 1, steps=10)
    paceline.restore(tmp_path / "saved", job, replace=True)
    rest = launch(job, logs, 1)
    assert_follows_lines(first + rest)
    assert rest[0][1] == LINES // BATCH // 2
