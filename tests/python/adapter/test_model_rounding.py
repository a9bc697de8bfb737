import pytest
import torch
from clusters import as_over_links
from torch import nn

import paceline
import paceline.torch


@pytest.mark.parametrize(("options", "seen"), [({}, 1001), ({"bits": 16}, 1000)])
def test_only_a_steps_view_of_trained_weights_is_rounded(worker, options, seen):
    model = nn.Linear(1, 1)
    for parameter in model.parameters():
        nn.init.constant_(parameter, 1001)
    sgd = torch.optim.SGD([model.weight], lr=0.5)
    optimizer = paceline.torch.Optimizer(sgd, model, worker, **options)
    for batch in optimizer.steps([torch.ones(1, 1)]):
        optimizer.zero_grad()
        output = model(batch)
        output.sum().backward()
        optimizer.step()
    assert output.item() == seen + 1001
    assert (model.weight.item(), model.bias.item()) == (1000.5, 1001)


def test_a_frozen_table_is_read_exactly_though_it_is_in_the_optimizer(worker):
    table = nn.Embedding.from_pretrained(torch.tensor([[12345.0]]))
    model = paceline.torch.convert(nn.Sequential(table, nn.Linear(1, 1)))
    sgd = torch.optim.SGD(model.parameters(), lr=1e-9)
    optimizer = paceline.torch.Optimizer(sgd, model, worker, bits=16)
    seen = []
    for trains_next in optimizer.steps([True, False, False]):
        optimizer.zero_grad()
        row = model[0](torch.tensor([0]))
        seen.append(row.item())
        model[1](row).sum().backward()
        optimizer.step()
        model[0].requires_grad_(trains_next)
    assert seen == [12345, 12352, 12345]


def test_other_bits_are_refused_before_the_job_changes(worker):
    model = nn.Linear(1, 1)
    with pytest.raises(ValueError, match="bits must be"):
        paceline.torch.Optimizer(torch.optim.SGD(model.parameters()), model, worker, bits=True)
    assert not worker.tables()


@pytest.mark.parametrize(("options", "pushed"), [({}, 1000), ({"exact": True}, 1001)])
def test_a_fleet_on_links_rounds_its_pushes_unless_it_is_exact(up, options, pushed):
    cluster = up(mode="async")
    model = nn.Linear(4096, 1, bias=False)
    nn.init.constant_(model.weight, 1001)
    nn.init.zeros_(model.weight[0, 1:])
    with cluster.connect("partner"), paceline.connect(as_over_links(cluster.job), "far") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1e-9)
        optimizer = paceline.torch.Optimizer(sgd, model, worker, **options)
        for batch in optimizer.steps([torch.eye(1, 4096)] * 2, resumes_itself=True):
            optimizer.zero_grad()
            output = model(batch)
            ratio = model.weight[0, 1] * 1001 + model.weight[0, 2]
            optimizer.backward(output.sum() + ratio, 1)
            optimizer.step()
        assert output.item() == 1001
        assert (model.weight[0, 1] / model.weight[0, 2]).item() == pytest.approx(pushed, abs=0.01)
