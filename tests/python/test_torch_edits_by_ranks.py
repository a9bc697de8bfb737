"""Under DDP every rank changes a model of its own. Here they share one."""

import copy
import time
from functools import partial

import pytest
import torch
from torch import nn
from torch.testing import assert_close
from torch_support import in_threads, lockstep_job, loop, sgd  # noqa: F401

import paceline
import paceline.torch as pt


class Model(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.load_state_dict({"weight": torch.ones(1, 1), "bias": torch.ones(1)})
        self.register_buffer("temperature", torch.ones(()))

    def forward(self, values):
        return super().forward(values) / self.temperature


def train(model, optimizer, before=len, after=len):
    for index in loop(optimizer, range(6)):
        before([model, index])
        optimizer.zero_grad()
        model(torch.ones(1)).square().sum().backward()
        optimizer.step()
        after([model, index])
    return model.weight.item()


def on_two_ranks(job, script):
    def run(worker, rank):
        with worker:
            model = Model()
            return script(model, pt.Optimizer(sgd(model), model, worker, rank=rank), rank)

    return in_threads(*[partial(run, paceline.connect(job), rank) for rank in range(2)])


@pytest.mark.parametrize(
    "habit",
    [
        {"before": lambda it: it[0].temperature.fill_(1 + it[1])},
        {"after": lambda it: it[0].temperature.mul_(1.2)},
    ],
)
def test_every_rank_may_anneal_a_buffer(job, habit):
    expected = train(plain := Model(), sgd(plain), **habit)
    weights = on_two_ranks(job, lambda model, optimizer, _: train(model, optimizer, **habit))
    assert weights == pytest.approx([expected] * 2)


def test_a_buffer_that_only_another_rank_changes_goes_back_to_rank_0s(job):
    def script(model, optimizer, rank):
        seen = []
        for index in optimizer.steps(range(3)):
            model(torch.ones(1)).sum().backward()
            seen.append(model.temperature.item())
            model.temperature.data += rank * (index == 0)
            optimizer.step()
        return seen

    assert on_two_ranks(job, script) == [[1, 1, 1]] * 2


@pytest.mark.parametrize("late", [0, 1])
def test_a_late_rank_does_not_shrink_the_weights_again(job, late):
    def script(model, optimizer, rank):
        train(model, optimizer)
        time.sleep(0.5 * (rank == late))
        with optimizer.paused(), optimizer.editing():
            model.weight.data /= 2

    with pytest.raises(ValueError, match="on one rank"):
        on_two_ranks(job, script)
    expected = train(plain := Model(), sgd(plain)) / 2
    assert paceline.observe(job).read({"weight": None})["weight"] == pytest.approx(expected)


def test_every_rank_may_go_back_to_the_same_weights_whoever_is_first(job):
    def script(model, optimizer, rank):
        for epoch in range(3):
            train(model, optimizer)
            time.sleep(0.2 * (rank == epoch % 2))
            model.load_state_dict({**best, "bias": torch.full((1,), float(epoch))})
        return copy.deepcopy(model.state_dict())

    best = Model().state_dict()
    for state in on_two_ranks(job, script):
        assert_close(state, {**best, "bias": torch.full((1,), 2.0)})


def test_one_ranks_earlier_edit_does_not_stop_anothers(job):
    def script(model, optimizer, rank):
        for epoch in optimizer.epochs("run", 2):
            train(model, optimizer)
            if rank == epoch:
                with optimizer.editing():
                    model.weight.data /= 2
        optimizer.refresh()
        return model(torch.ones(1)).item()

    plain = Model()
    for _ in range(2):
        train(plain, sgd(plain))
        plain.weight.data /= 2
    assert on_two_ranks(job, script) == pytest.approx([plain(torch.ones(1)).item()] * 2, abs=1e-6)


def test_a_worker_may_build_on_anothers_edit_once_it_has_refreshed(job):
    models = Model(), Model()
    first, second = (pt.Optimizer(sgd(it), it, paceline.connect(job), rank=0) for it in models)
    with first.editing():
        models[0].weight.data /= 2
    second.refresh()
    with second.editing():
        models[1].weight.data /= 2
    assert paceline.observe(job).read({"weight": None})["weight"] == 0.25


def test_unsaved_buffers_that_differ_between_ranks_are_refused(job):
    def start(rank, value):
        model = Model()
        model.register_buffer("projection", torch.tensor(value), persistent=False)
        pt.Optimizer(sgd(model), model, paceline.connect(job), rank=rank)

    start(0, 0.5)
    start(1, 0.5)
    with pytest.raises(ValueError, match="make them persistent"):
        start(2, 0.7)
