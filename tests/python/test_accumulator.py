"""Adagrad's accumulator for the summed loss."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.testing import assert_close
from torch_support import IDS, in_threads, lockstep_job, lone_worker, sgd  # noqa: F401

import paceline
import paceline.torch as pt


@pytest.mark.parametrize("kind", [paceline.Adagrad, paceline.RowWiseAdagrad])
@pytest.mark.parametrize("workers", [1, 3])
def test_it_means_the_same_for_any_fleet_and_either_reduction(kind, workers):
    rule, tables = kind(0.5, summed_accumulator=7), ("sum", "mean")
    with paceline.local_cluster(replicas=1, spares=0, mode="lockstep", min_workers=workers) as job:

        def work():
            with paceline.connect(job) as worker:
                for reduce in tables:
                    worker.sparse(reduce, 1, optimizer=rule, reduce=reduce)
                for step, _ in worker.steps(range(2)):
                    step.push(dict.fromkeys(tables, ([1], [3 / workers])), examples=100)

        in_threads(*[work] * workers)
        read = paceline.observe(job).read(dict.fromkeys(tables, (1,)))
    for reduce in tables:
        np.testing.assert_allclose(read[reduce], -0.5 * (3 / 4 + 3 / 5), rtol=1e-5)


def test_pytorchs_adagrad_gets_it_divided_by_the_square_of_the_examples(worker):
    theirs = nn.Sequential(nn.Embedding(4, 3), nn.Linear(3, 1))
    ours = pt.convert(copy.deepcopy(theirs))
    with pytest.raises(ValueError, match="summed_accumulator is for"):
        pt.Optimizer(sgd(ours), ours, worker, summed_accumulator=8)
    plain = torch.optim.Adagrad(theirs.parameters(), 0.1, initial_accumulator_value=8 / 4**2)
    inner = torch.optim.Adagrad(ours.parameters(), 0.1)
    optimizer = pt.Optimizer(inner, ours, worker, summed_accumulator=8)
    for _ in optimizer.steps(range(3)):
        for model, each in (theirs, plain), (ours, optimizer):
            each.zero_grad()
            loss = model(IDS).square().mean()
            optimizer.backward(loss, len(IDS)) if model is ours else loss.backward()
            each.step()
    assert_close(ours.state_dict(), theirs.state_dict())
