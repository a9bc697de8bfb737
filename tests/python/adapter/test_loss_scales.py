"""The job keeps a GradScaler's scale, so a restarted script skips no batches to find it again."""

from contextlib import suppress

import pytest
import torch
from state_support import Crash

import paceline
import paceline.torch as pt


def scales_of(job, name, overflows=0, skips=0, run="", init_scale=1024.0):
    model = torch.nn.Linear(1, 1)
    scaler, scales = torch.amp.GradScaler("cpu", init_scale), []
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(sgd, model, worker, scaler=scaler, run=run)
        for step, _ in enumerate(optimizer.steps(paceline.Pass(name, 5, 1, fingerprint="v1"))):
            scales.append(scaler.get_scale())
            if step >= 5 - skips:
                optimizer.skip(everyone=True)
                continue
            loss = model(torch.ones(1)).sum() * (torch.inf if step < overflows else 1)
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
    return scales


@pytest.mark.parametrize(("mode", "skips"), [("lockstep", 0), ("lockstep", 2), ("async", 0)])
def test_a_relaunch_and_a_restore_go_on_from_the_scale(mode, skips, tmp_path):
    options = {"replicas": 1, "mode": mode, "silent_timeout": 60}
    with paceline.local_cluster(1, **options) as job:
        assert scales_of(job, "first", 2, skips) == [1024, 512, 256, 256, 256]
        paceline.checkpoint(tmp_path / "saved", job)
        assert scales_of(job, "second", 1) == [256, 128, 128, 128, 128]
    with paceline.local_cluster(1, **options) as job:
        paceline.restore(tmp_path / "saved", job)
        assert scales_of(job, "second") == [256] * 5


@pytest.mark.parametrize(("first_scale", "run"), [(64.0, "next"), (2.0, "")])
def test_a_new_run_and_a_scale_that_has_collapsed_begin_afresh(job, first_scale, run):
    scales_of(job, "first", 3, init_scale=first_scale)
    assert scales_of(job, "second", run=run) == [1024] * 5


def scales_of_stages(job, stages, crash_at=None):
    """Each has a first scale, and one from which it overflows. Gives those that batches had."""
    seen = []
    with suppress(Crash), paceline.connect(job) as worker:
        model = torch.nn.Linear(1, 1)
        for stage, (first, limit) in enumerate(stages):
            scaler = torch.amp.GradScaler("cpu", first)
            inner = torch.optim.SGD(model.parameters(), 1)
            optimizer = pt.Optimizer(inner, model, worker, scaler=scaler, run="day")
            for _ in optimizer.steps(paceline.Pass(f"stage {stage}", 4, 1)):
                seen.append(scaler.get_scale())
                loss = model(torch.ones(1)).sum() * (torch.inf if seen[-1] >= limit else 1)
                scaler.scale(loss).backward()
                scaler.step(optimizer)
                scaler.update()
                if len(seen) == crash_at:
                    optimizer.ticket.wait()
                    raise Crash
    return seen


@pytest.mark.parametrize("crash_at", [None, 2, 4, 5])
def test_each_stage_has_its_own_scale_through_a_restart(job, crash_at):
    stages = [(512, 128), (8, 8)]
    seen = scales_of_stages(job, stages, crash_at) + scales_of_stages(job, stages)
    assert seen == [512, 256, 128, 64, 8, 4, 4, 4]
