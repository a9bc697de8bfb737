"""A table on the meta device starts a job with the rows that PyTorch's would have, or refuses."""

import copy

import pytest
import torch
from torch import nn

import paceline
import paceline.torch as pt

IDS = torch.arange(4)


def meta(rows=10**9, **options):
    model = nn.Sequential(nn.Embedding(rows, 2, device="meta"))
    return pt.convert(model, init=paceline.Normal(1), **options)


def wrap(model, worker):
    return pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)


def test_a_row_that_is_not_drawn_yet_cannot_be_read():
    weight = meta()[0].weight
    for read in (lambda: weight[5].sum(), lambda: weight[5].mul_(2), lambda: weight[5][0]):
        with pytest.raises(ValueError, match="not read"):
            read()
    with pytest.raises(ValueError, match="not read"):
        weight[1] = weight[5]


def test_rows_that_the_script_sets_replace_its_values(worker):
    model = meta(values={"0": [(IDS, torch.ones(4, 2))]})
    nn.init.constant_(model[0].weight[0], 3)
    model[0].weight.data[1].zero_()
    model[0].weight.data[2] = model[0].weight[0]
    wrap(model, worker)
    assert model(IDS)[:, 0].tolist() == [3, 0, 3, 1]


def test_a_deep_copy_is_refused_beside_its_original_until_it_is_initialized(worker):
    pair = nn.ModuleList([first := meta(), copy.deepcopy(first)])
    with pytest.raises(ValueError, match="is a copy of"):
        wrap(pair, worker)
    nn.init.normal_(pair[1][0].weight)
    wrap(pair, worker)
    assert not torch.equal(pair[0](IDS), pair[1](IDS))


def test_a_loaded_table_keeps_its_untrained_rows_under_another_name(worker, tmp_path):
    wrap(first := meta(4, min_count=2), worker)
    paceline.export(tmp_path / "export", worker.job)
    pt.load(second := meta(4, min_count=2), tmp_path / "export")
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as other:
        wrap(nn.ModuleDict({"backbone": second}), other)
        assert torch.equal(second(IDS), first(IDS))
