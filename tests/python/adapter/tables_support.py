"""What the tests of the adapter's tables, model and serving share."""

import contextlib
import copy
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.testing import assert_close

import paceline.torch as pt

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
needs_gpu = pytest.mark.skipif(DEVICE != "cuda", reason="it needs a GPU, and there is none")
IDS = torch.tensor([0, 1, 1, 3])
EDITS = {"run": "edits", "resume": False}  # For a script that reads and edits between its loops.


def sgd(model, lr=0.1, **options):
    return torch.optim.SGD(model.parameters(), lr, **options)


def tower():
    return nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 1))


def wrap(worker, model=None, lr=0.1, **options):
    model = pt.convert(tower() if model is None else model)
    return model, pt.Optimizer(sgd(model, lr), model, worker, **options)


def is_ours(optimizer):
    return isinstance(optimizer, pt.Optimizer)


def loop(optimizer, batches):
    return optimizer.steps(batches) if is_ours(optimizer) else batches


def editing(optimizer, name="edit"):
    return optimizer.editing(name) if is_ours(optimizer) else contextlib.nullcontext()


def paused(optimizer):
    return optimizer.paused() if is_ours(optimizer) else contextlib.nullcontext()


def backward(optimizer, loss, examples=1):
    return optimizer.backward(loss, examples) if is_ours(optimizer) else loss.backward()


def train(model, optimizer, steps=3, ids=IDS):
    for _ in loop(optimizer, range(steps)):
        optimizer.zero_grad()
        backward(optimizer, model(ids).square().mean(), len(ids))
        optimizer.step()


def assert_alike(worker, model, script=train, make_optimizer=sgd, options=None, **conversion):
    """Runs script(model, optimizer) in PyTorch and on the job, and compares results and weights."""
    theirs, ours = model, pt.convert(copy.deepcopy(model), **conversion)
    expected = script(theirs, make_optimizer(theirs))
    options = EDITS | (options or {})
    actual = script(ours, pt.Optimizer(make_optimizer(ours), ours, worker, **options))
    assert_close(actual, expected, atol=1e-5, rtol=1e-5)
    assert_close(ours.state_dict(), theirs.state_dict(), atol=1e-5, rtol=1e-5)
    pt.attach(ours, worker.job)  # The job has it all, too.
    assert_close(ours.state_dict(), theirs.state_dict(), atol=1e-5, rtol=1e-5)


def in_threads(*functions):
    with ThreadPoolExecutor(len(functions)) as pool:
        return [future.result() for future in list(map(pool.submit, functions))]


class Table(pt.EmbeddingCollection):
    """One table that is called as an nn.Embedding."""

    def __init__(self, dim=4, **options):
        super().__init__({"rows": dim}, **options)

    def forward(self, ids):
        return super().forward({"rows": ids})["rows"]
