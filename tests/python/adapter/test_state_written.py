"""Weights that are written after convert() start the job or are refused. Draws are no such loss."""

import io
import random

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


@pytest.mark.parametrize("source", ["new", "kept", "global", "python"])
def test_a_seeded_restart_may_draw_from_another_generator(worker, source):
    kept = np.random.default_rng()
    draw = {
        "new": lambda: np.random.default_rng().random(),
        "kept": kept.random,
        "global": np.random.random,
        "python": random.random,
    }[source]
    first, again = (launch(worker, lambda it: it.weight.data.fill_(draw()), seed=0) for _ in "12")
    assert first == again


def test_a_generator_that_is_not_drawn_from_hides_no_copy(worker):
    _unused = np.random.default_rng()
    test_a_seeded_script_may_not_copy_other_weights_than_at_first(worker)


def test_a_dropped_table_begins_from_what_is_written_then(worker):
    launch(worker)
    paceline.drop_table("1.weight", worker.job)
    assert launch(worker, WRITES["data"]) == launch(worker, WRITES["data"]) == [[7] * 4] * 4


def loading(worker, load=lambda _: None, converts=True):
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    load(model)
    model = pt.convert(model) if converts else model
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker)
    for batch in optimizer.steps([torch.ones(4)]):
        model(batch).sum().backward()
        optimizer.step()
    return model


def saved(module):
    torch.save(module.state_dict(), file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()))


@pytest.mark.parametrize("converts", [True, False])
@pytest.mark.parametrize("loads_first", [True, False])
def test_a_load_before_convert_that_would_be_lost_is_refused(worker, loads_first, converts):
    def load(model):
        model[0].load_state_dict(saved(nn.Linear(4, 4)))

    loading(worker, load if loads_first else lambda _: None, converts)
    with pytest.raises(paceline.InvalidArgument, match=r"0\.weight.*start=NAME"):
        loading(worker, load, converts)


@pytest.mark.parametrize(
    "load",
    [
        lambda it, file: it[0].load_state_dict(file),
        lambda it, file: [it[0].load_state_dict(file), it[0].weight.data[-1].normal_()],
        lambda it, file: it[0].load_state_dict(saved(it[0]) | {"bias": file["bias"]}),
        lambda it, _: it[1].load_state_dict(saved(it[0])),
        lambda it, _: it[1].load_state_dict(nn.Linear(4, 4).state_dict()),
    ],
)
def test_a_restart_may_load_the_same_file_or_a_draw_before_convert(worker, load):
    file = saved(nn.Linear(4, 4))
    for _ in range(2):
        loading(worker, lambda it: load(it, file))


def test_only_its_own_job_takes_a_checkpoint_for_a_resume(worker):
    checkpoint = saved(loading(worker))
    loading(worker, lambda it: it.load_state_dict(checkpoint))
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as other:
        loading(other)
        with pytest.raises(paceline.InvalidArgument, match="start=NAME"):
            loading(other, lambda it: it.load_state_dict(checkpoint))
