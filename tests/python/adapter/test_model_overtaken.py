"""A model that others have overtaken mixes no versions, and does not outlive a drop."""

import pytest
import torch
from tables_support import sgd
from torch import nn

import paceline
import paceline.torch as pt


class Counter:
    """Its first row counts the job's steps."""

    def __init__(self, worker, rows=4):
        self.model = pt.convert(nn.Sequential(nn.Embedding(rows, 1, _weight=torch.zeros(rows, 1))))
        undamped = {"reduction": "sum", "age_aware": False}
        self.optimizer = pt.Optimizer(sgd(self.model, lr=1), self.model, worker, **undamped)

    def train(self, steps):
        is_own = isinstance(steps, int)
        for _ in self.optimizer.steps(range(steps) if is_own else steps, resumes_itself=is_own):
            self.optimizer.backward(-self.model(torch.tensor([0])).sum(), 1)
            self.optimizer.step()

    def saved(self):
        return self.model.state_dict()["0.weight"][0].item()


def test_the_model_stands_at_one_version_until_a_barrier_brings_the_others_steps(job, worker):
    paceline.set_mode("async", job)
    (first := Counter(worker)).train(2)
    assert first.saved() == 2
    with paceline.connect(job) as other:
        Counter(other).train(3)
    assert first.model[0].weight.sum().item() == first.saved() == 2
    with first.optimizer.paused():
        worker.barrier("end", 1)
        assert first.saved() == 2
    worker.barrier("end", 2)
    assert first.model[0].weight.sum().item() == first.saved() == 5
    with paceline.connect(job) as other:
        Counter(other).train(1)
    worker.barrier("end", 3)  # Its loop's steps were all in by the last one.
    assert first.model[0].weight.sum().item() == first.saved() == 5
    first.optimizer.refresh()
    assert first.saved() == 6


def test_after_a_barrier_the_model_stands_at_one_version_until_it_is_refreshed(job, worker):
    """Of a loop whose end has had all of its steps."""
    paceline.set_mode("async", job)
    first = Counter(worker)
    first.train(paceline.Pass("first", 2, 1))
    assert first.saved() == 2
    with paceline.connect(job) as other:
        Counter(other).train(3)
    worker.barrier("end", 1)
    assert first.model[0].weight.sum().item() == first.saved() == 2
    first.optimizer.refresh()
    assert first.saved() == 5


def test_a_barrier_does_not_mix_loaded_weights_with_newer_ones(job, worker):
    paceline.set_mode("async", job)

    def trained(worker):
        model = nn.Linear(1, 1)
        optimizer = pt.Optimizer(sgd(model, lr=1), model, worker)
        for _ in optimizer.steps(range(2), resumes_itself=True):
            optimizer.backward(model(torch.ones(1)).sum(), 1)
            optimizer.step()
        return model, optimizer

    model, optimizer = trained(worker)
    loaded = model.state_dict() | {"bias": torch.tensor([7.0])}
    model.load_state_dict(loaded)
    with paceline.connect(job) as other:
        trained(other)
    worker.barrier("end", 1)
    assert model.state_dict() == loaded
    optimizer.refresh()


@pytest.mark.parametrize("rows", [2, 4, 8])
def test_a_table_that_is_made_again_is_used_only_if_it_fits(job, worker, rows):
    paceline.set_mode("async", job)
    (old := Counter(worker)).train(2)
    paceline.drop_table("0.weight", job)
    with paceline.connect(job) as other:
        Counter(other, rows).train(3)
    worker.tables()
    if rows == 4:
        old.train(1)
        assert old.saved() == 4
        return
    for use in (old.optimizer.refresh, lambda: old.train(1)):
        with pytest.raises(ValueError, match="does not fit"):
            use()
    assert paceline.observe(job).read({"0.weight": [0]})["0.weight"] == 3
