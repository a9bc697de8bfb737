"""In epochs(), a restart passes over the loops over its own batches that it has been through."""

import contextlib

import pytest
import torch
from loop_support import BATCHES, assert_job_has, loop, loss_of, wrap

import paceline


class CrashError(Exception):
    pass


def launch(job, crashes_at=None, name="w", limit=None, **options):
    """With no job, it is plain PyTorch."""

    def point(place):
        if (epoch, place) == (1, crashes_at):
            raise CrashError

    state = {"steps": 0}
    with paceline.connect(job, name) if job else contextlib.nullcontext() as worker:
        model, optimizer = wrap(worker, **options)
        scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        for epoch in optimizer.epochs("run", 3, state) if job else range(3):
            for count, ids in enumerate(loop(optimizer, BATCHES, scheduler=scheduler), 1):
                optimizer.zero_grad()
                loss_of(model, ids).backward()
                optimizer.step()
                scheduler.step()
                state["steps"] += 1
                if count == limit:
                    break
            point("trained")
            with optimizer.editing(f"decay {epoch}") if job else torch.no_grad():
                model.top.weight.data.mul_(0.5)
                point("edit")
            point("edited")
    return model, state


@pytest.mark.parametrize(
    ("place", "options"),
    [
        ("trained", {}),
        ("trained", {"name": None}),
        ("edit", {"name": None, "rank": 0}),
        ("edited", {}),
        ("edit", {"limit": 3}),
        ("edited", {"limit": 3}),
    ],
)
def test_a_crash_after_the_loop_changes_nothing(job, place, options):
    with pytest.raises(CrashError):
        launch(job, place, **options)
    model, state = launch(None, **options)
    assert launch(job, **options)[1] == state
    assert_job_has(job, model)


def test_a_stranger_does_not_train_on_top_of_the_epochs_edit(job):
    with pytest.raises(CrashError):
        launch(job, "edited")
    with pytest.raises(paceline.InvalidArgument, match="on top of"):
        launch(job, name="another")
    launch(job)
    assert_job_has(job, launch(None)[0])
