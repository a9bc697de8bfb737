"""What the adapter spares: questions to the job as a script starts, and copies in a step."""

from collections import Counter

import numpy as np
import pytest
import torch
from loop_support import IDS, a_pass, loss_of, train_pass, wrap

import paceline
from paceline import _native


def test_a_pass_with_a_schedule_begins_with_few_reads_and_writes(worker, monkeypatch):
    def counting(name, *arguments, **options):
        calls[name] += 1
        return call(name, *arguments, **options)

    (model, optimizer), calls, call = wrap(worker), Counter(), _native.call
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 2)
    monkeypatch.setattr(_native, "call", counting)
    train_pass(model, optimizer, a_pass(), scheduler=scheduler)
    assert calls["observer_read"] <= 12
    assert calls["worker_assign_if"] <= 6


WRITES = {
    "data": lambda it: it.data.mul_(2),
    "numpy": lambda it: it.numpy().fill(3),
    "dlpack": lambda it: torch.from_dlpack(it).fill_(3),
    "storage": lambda it: it.untyped_storage().fill_(1),
}


@pytest.mark.parametrize("backwards", [1, 2])
@pytest.mark.parametrize("how", WRITES)
def test_any_write_to_a_gradient_is_found_though_it_was_not_copied(worker, how, backwards):
    model, optimizer = wrap(worker)
    for ids in optimizer.steps([IDS]):
        for _ in range(backwards):
            loss_of(model, ids).backward()
        WRITES[how](model.top.weight.grad)
        with pytest.raises(paceline.InvalidArgument, match=r"top\.weight has changed"):
            optimizer.step()
        optimizer.skip()


def test_an_array_over_a_gradient_follows_it_and_outlives_the_step(worker):
    model, optimizer = wrap(worker)
    for ids in optimizer.steps([IDS]):
        loss_of(model, ids).backward()
        array = model.top.weight.grad.numpy()
        first = array.copy()
        loss_of(model, ids).backward()
        optimizer.step()
    np.testing.assert_allclose(array, 2 * first, rtol=1e-6)
