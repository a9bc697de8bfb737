"""The job keeps a GradScaler's scale, so a restarted script skips no batches to find it again."""

import pytest
import torch

import paceline
import paceline.torch as pt


def scales_of(job, name, overflows=0, skips=0):
    model = torch.nn.Linear(1, 1)
    scaler, scales = torch.amp.GradScaler("cpu", 1024.0), []
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(sgd, model, worker, scaler=scaler, run=name)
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
