"""A batch with no examples has no weight, and what it does to the buffers is saved all the same."""

import pytest
import torch
from loop_support import on_ranks
from state_support import Tally, in_job, wrap
from torch import nn

import paceline.torch as pt


def counting():
    model = Tally()
    model.norm = nn.BatchNorm1d(1)
    model.register_buffer("seen", torch.zeros(()))
    return model


@pytest.mark.parametrize("accumulate", [1, 2])
def test_a_lone_worker_keeps_its_sums_and_statistics(worker, accumulate):
    model, optimizer = wrap(worker, counting(), buffers={"seen": "sum"})
    plain = nn.BatchNorm1d(1)
    for at in optimizer.steps(range(6), accumulate=accumulate):
        model.norm(values := torch.tensor([[0.0], [at]]))
        model.seen += 1
        if at == 5:
            optimizer.skip()
            continue
        plain(values)
        optimizer.backward(model([0]), examples=int(at == 0))
        optimizer.step()
    assert in_job(worker.job, "seen") == [5]
    torch.testing.assert_close(model.norm.state_dict(), plain.state_dict())


def test_among_ranks_its_sums_count_and_it_weakens_no_gradient(job):
    def script(worker, rank):
        model = pt.convert(counting())
        sgd = torch.optim.SGD(model.parameters(), 1)
        optimizer = pt.Optimizer(sgd, model, worker, buffers={"seen": "sum"}, rank=rank, workers=2)
        for _ in optimizer.steps(range(3)):
            model.norm(torch.tensor([[0.0], [1]]))
            model.seen += 1
            optimizer.backward(model([0]), examples=rank)
            optimizer.step()

    on_ranks(job, script)
    assert (in_job(job, "seen"), in_job(job, "steps")) == ([6], [3])
