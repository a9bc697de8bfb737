"""Weights that are written after convert() start the job or are refused. Draws are no such loss."""

import numpy as np
import pytest
import torch
from torch import nn

import paceline
import paceline.torch as pt

WRITES = {
    "data": lambda it: it.weight.data.fill_(7),
    "one row": lambda it: it.weight.data[1].fill_(7),
    "numpy": lambda it: np.copyto(it.weight.detach().numpy(), 7),
    "parameter": lambda it: setattr(it, "weight", nn.Parameter(torch.full((4, 4), 7.0))),
}
INITS = {
    "drawn": lambda it: it.weight.data.normal_(),
    "scaled": lambda it: it.weight.data.mul_(0.1),
    "constant": lambda it: nn.init.zeros_(it.weight),
}


def launch(worker, write=lambda _: None, layer=1, seed=None):
    if seed is not None:
        torch.manual_seed(seed)
    model = pt.convert(nn.Sequential(nn.Embedding(4, 4), nn.Linear(4, 4)))
    write(model[layer])
    pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    return model[layer].weight.tolist()


@pytest.mark.parametrize("layer", [0, 1])
@pytest.mark.parametrize("how", WRITES)
def test_a_write_that_would_be_lost_is_refused(worker, how, layer):
    first = launch(worker, layer=layer)
    with pytest.raises(paceline.InvalidArgument, match=f"{layer}.weight.*start=NAME"):
        launch(worker, WRITES[how], layer)
    assert launch(worker, layer=layer) == first


def test_a_seeded_script_may_not_copy_other_weights_than_at_first(worker):
    launch(worker, WRITES["data"], seed=0)
    with pytest.raises(paceline.InvalidArgument, match="start=NAME"):
        launch(worker, lambda it: it.weight.data.fill_(8), seed=0)


@pytest.mark.parametrize("seed", [None, 0])
@pytest.mark.parametrize("how", [*INITS, "one row"])
def test_a_restart_may_initialise_again_or_not(worker, how, seed):
    write = (INITS | WRITES)[how]
    assert launch(worker, write, seed=seed) == launch(worker, write, seed=seed) == launch(worker)


def test_a_dropped_table_begins_from_what_is_written_then(worker):
    launch(worker)
    paceline.drop_table("1.weight", worker.job)
    assert launch(worker, WRITES["data"]) == launch(worker, WRITES["data"]) == [[7] * 4] * 4
