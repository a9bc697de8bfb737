"""Weights that are written after convert() need a name. A load is heard before it too."""

import numpy as np
import pytest
import torch
from torch import nn
from torch._subclasses import FakeTensorMode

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


def launch(worker, write=lambda _: None, layer=1, is_early=False, **options):
    model = nn.Sequential(nn.Embedding(4, 4), nn.Linear(4, 4))
    write(model[layer] if is_early else pt.convert(model)[layer])
    pt.Optimizer(torch.optim.SGD(model.parameters(), 1), pt.convert(model), worker, **options)
    return model[layer].weight.tolist()


def load(value):
    return lambda it: it.load_state_dict({"weight": torch.full((4, 4), value)}, strict=False)


@pytest.mark.parametrize("layer", [0, 1])
@pytest.mark.parametrize("how", WRITES | INITS)
def test_a_write_after_convert_is_refused_without_a_start_in_any_launch(worker, how, layer):
    def refused():
        with pytest.raises(paceline.InvalidArgument, match=f"{layer}.weight.*start=NAME"):
            launch(worker, (WRITES | INITS)[how], layer)

    refused()
    assert not [name for name in worker.tables() if not name.startswith("paceline.")]
    first = launch(worker, layer=layer)
    refused()
    assert launch(worker, layer=layer) == first


@pytest.mark.parametrize("is_early", [False, True])
def test_a_load_does_not_hide_a_write(worker, is_early):
    model = nn.Linear(4, 4)
    load(7.0)(model if is_early else pt.convert(model))
    pt.convert(model).weight.data[0] = 8
    with pytest.raises(paceline.InvalidArgument, match=r"\['weight'\].*start=NAME"):
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)


@pytest.mark.parametrize("options", [{"is_early": True}, {"start": "drawn"}])
@pytest.mark.parametrize("how", [*INITS, "one row"])
def test_a_restart_may_initialise_again_or_not(worker, how, options):
    write = (INITS | WRITES)[how]
    first = launch(worker, write, **options)
    assert first == launch(worker, write, **options) == launch(worker, **options)


def test_a_dropped_table_begins_from_what_is_written_then(worker):
    launch(worker)
    paceline.drop_table("1.weight", worker.job)
    for _ in range(2):
        assert launch(worker, WRITES["data"], is_early=True) == [[7] * 4] * 4


@pytest.mark.parametrize("is_early", [False, True])
def test_a_load_starts_the_job_and_no_other_load_is_lost(worker, is_early):
    for _ in range(2):
        assert launch(worker, load(7.0), is_early=is_early) == [[7] * 4] * 4
    with pytest.raises(paceline.InvalidArgument, match=r"load would be lost.*start=NAME"):
        launch(worker, load(8.0), is_early=is_early)


def test_a_copy_before_convert_gives_way_to_the_job_and_the_log_says_so(worker, caplog):
    first = launch(worker)
    assert not caplog.messages
    assert launch(worker, WRITES["data"], is_early=True) == first
    assert caplog.messages == ["the job has weights already, and they replace the model's"]


def fake():
    with FakeTensorMode():
        nn.Linear(2, 2).load_state_dict(nn.Linear(2, 2).state_dict())


def under_a_fake_mode():
    layer = nn.Linear(2, 2)
    state = layer.state_dict()
    with FakeTensorMode(allow_non_fake_inputs=True):
        layer.load_state_dict(state)


def assigned(value):
    module = nn.Module()
    module.register_buffer("own", value.clone())
    module.load_state_dict({"own": value}, assign=True)


def freed():
    layer, other = nn.Linear(2, 2), nn.Linear(2, 2)
    other.weight.untyped_storage().resize_(0)
    layer.load_state_dict(dict(other.named_parameters()), assign=True)


@pytest.mark.parametrize(
    "load",
    [
        fake,
        under_a_fake_mode,
        freed,
        lambda: nn.LazyLinear(2).load_state_dict(nn.LazyLinear(2).state_dict()),
        lambda: assigned(torch.eye(2).to_sparse()),
        lambda: assigned(torch.ones(2, dtype=torch.complex64).conj()),
        lambda: assigned(torch.ones(0)),
        lambda: assigned(torch.ones(())),
        lambda: assigned(torch.ones(2, device="meta")),
    ],
)
def test_a_load_into_any_other_module_goes_as_in_pytorch(load):
    load()
