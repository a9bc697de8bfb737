"""What a worker must see of another's work, in orders that the random programs seldom draw."""

import pytest
import torch
from torch import nn

import paceline
import paceline.torch as pt


def wrapped(worker):
    """Only the weight is trained. Each step takes 1 off it."""
    model = nn.Linear(1, 1)
    nn.init.zeros_(model.weight)
    nn.init.zeros_(model.bias)
    sgd = torch.optim.SGD([model.weight], 1)
    return model, pt.Optimizer(sgd, model, worker, age_aware=False, run="day")


def step(model, optimizer):
    optimizer.backward(model(torch.ones(1)), 1)
    optimizer.step()


@pytest.fixture
def pair(job):
    paceline.set_mode("async", job)
    with paceline.connect(job, "first") as first, paceline.connect(job, "second") as second:
        yield wrapped(first), wrapped(second)


def test_no_edit_comes_amid_anothers_loop(pair):
    (model, optimizer), (other_model, other) = pair
    seen = []
    for _ in optimizer.steps(range(2)):
        seen.append(model.bias.item())
        refused = pytest.raises(paceline.InvalidArgument, match="gone on")
        with refused, other.editing(f"bias {len(seen)}"):
            other_model.bias.data.fill_(5)
        step(model, optimizer)
        optimizer.ticket.wait()  # In async, only its own saved step makes a read that fresh.
    assert seen == [0, 0]


def test_a_loop_ends_with_the_steps_that_have_followed_its_last_pause(pair):
    (model, optimizer), (other_model, other) = pair
    for _ in optimizer.steps(range(1)):
        step(model, optimizer)
        with optimizer.paused():
            before = model.weight.item()
            for _ in other.steps(range(1)):
                step(other_model, other)
            assert model.weight.item() == before
    assert model.weight.item() == other_model.weight.item() < before
