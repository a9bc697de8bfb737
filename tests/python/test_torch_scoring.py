"""Outside a step, a model's tower and rows are of one version, and it holds nobody up."""

import contextlib
import copy

import pytest
import torch
from torch import nn
from torch.testing import assert_close
from torch_support import IDS, Table, lockstep_job, lone_worker, sgd, train  # noqa: F401

import paceline
import paceline.torch as pt


class Pair(nn.Module):
    """Its row and its bias each count the job's steps."""

    def __init__(self, between=lambda: None):
        super().__init__()
        self.table, self.between = nn.Embedding.from_pretrained(torch.zeros(1, 1), False), between
        self.bias = nn.Parameter(torch.zeros(1))
        pt.convert(self)

    def forward(self):
        bias = self.bias.clone()
        self.between()
        return torch.cat([bias, self.table(IDS[0])])


class Trainer:
    def __init__(self, worker):
        self.model = Pair()
        self.optimizer = pt.Optimizer(sgd(self.model, lr=1), self.model, worker)

    def train(self, steps):
        for _ in self.optimizer.steps(range(steps)):
            (-self.model().sum()).backward()
            self.optimizer.step()


@pytest.fixture
def pair(job):
    with paceline.connect(job) as first:
        validator = Trainer(first)
        validator.train(2)
        with paceline.connect(job) as second:
            yield validator, Trainer(second)


def test_a_paused_worker_keeps_its_version_while_another_trains(pair):
    validator, other = pair
    with validator.optimizer.paused():
        other.train(3)
        assert validator.model().tolist() == [2, 2]
        with pytest.raises(paceline.Error, match="paused"):
            validator.train(1)
    assert validator.model().tolist() == [5, 5]
    workers = paceline.status(other.optimizer.worker.job)["workers"]
    assert not any(worker.get("deaths") for worker in workers)


def test_weights_that_are_loaded_only_to_validate_do_not_reach_the_job(pair):
    validator, other = pair
    with validator.optimizer.paused():
        own = copy.deepcopy(validator.model.state_dict())
        validator.model.load_state_dict({name: each * 10 for name, each in own.items()})
        other.train(3)
        assert validator.model().tolist() == [20, 20]
        validator.model.load_state_dict(own)
    assert other.model().tolist() == [5, 5]


@pytest.mark.parametrize("before_step", [False, True])
def test_a_loop_may_pause(worker, before_step):
    trainer = Trainer(worker)
    model, optimizer = trainer.model, trainer.optimizer
    for index in optimizer.steps(range(3)):
        with optimizer.paused() if before_step else contextlib.nullcontext():
            assert model().tolist() == [index] * 2
        (-model().sum()).backward()
        optimizer.step()
        with contextlib.nullcontext() if before_step else optimizer.paused():
            assert model().tolist() == [index + 1] * 2


def test_each_call_of_a_scorer_reads_one_version(worker):
    trainer = Trainer(worker)
    model = Pair(between=lambda: trainer.train(1))
    scorer = pt.attach(model, worker.job)
    assert [model().tolist() for _ in range(2)] == [[0, 0], [1, 1]]
    with scorer.snapshot():
        assert [model().tolist() for _ in range(2)] == [[2, 2], [2, 2]]
    assert model().tolist() == [4, 4]
    assert len(paceline.status(worker.job)["workers"]) == 1


def test_one_rank_stops_all(pair):
    stopper, other = pair
    stopper.optimizer.stop_job()
    for each in pair:
        each.train(1000)
    assert other.model().tolist() == [2, 2]


def test_an_export_fills_a_collection_and_its_unseen_rows(worker, tmp_path):
    def make(**options):
        return nn.Sequential(Table(**options), nn.BatchNorm1d(4), nn.Linear(4, 1))

    model, fresh, ids = make(init=paceline.Uniform(-0.1, 0.3, seed=7)), make(), torch.arange(-9, 9)
    train(model, pt.Optimizer(sgd(model), model, worker))
    paceline.export(tmp_path / "model", worker.job)
    pt.load(fresh, tmp_path / "model")
    assert_close(fresh.eval()(ids), model.eval()(ids))

    grown = make().append(nn.Linear(1, 1))
    for fill in (
        lambda **it: pt.load(grown, tmp_path / "model", **it),
        lambda **it: pt.attach(grown, worker.job, **it),
    ):
        with pytest.raises(ValueError, match=r"no tables for \['3.weight', '3.bias'\]"):
            fill()
        fill(strict=False)
    with pytest.raises(ValueError, match="not an export"):
        pt.load(fresh, __file__)
    with pytest.raises(ValueError, match="does not fit"):
        pt.load(nn.Sequential(Table(), nn.BatchNorm1d(5)), tmp_path / "model")
