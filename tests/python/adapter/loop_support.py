"""What the tests of the adapter's loop share. A script runs on a job, or in plain PyTorch."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import torch
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt

IDS = torch.randint(8, (35, 2), generator=torch.Generator().manual_seed(0))
BATCHES = IDS.split(5)
_seeding = threading.Lock()


class Model(nn.Module):
    def __init__(self, norm=True):
        super().__init__()
        with _seeding:
            torch.manual_seed(0)
            self.user, self.ad = nn.Embedding(8, 3), nn.Embedding(8, 3)
            self.norm, self.top = nn.BatchNorm1d(6) if norm else nn.Identity(), nn.Linear(6, 1)

    def forward(self, ids):
        return self.top(self.norm(torch.cat([self.user(ids[:, 0]), self.ad(ids[:, 1])], 1)))


def loss_of(model, ids):
    return (model(ids) - ids[:, :1] / 8).square().mean()


def sgd(model, lr=0.1, **options):
    return torch.optim.SGD(model.parameters(), lr, **options)


def wrap(worker, make=sgd, norm=True, **options):
    """With no worker, the model and the optimizer are plain PyTorch's."""
    model = Model(norm)
    if worker is None:
        return model, make(model)
    return model, pt.Optimizer(make(pt.convert(model)), model, worker, **options)


def is_ours(optimizer):
    return isinstance(optimizer, pt.Optimizer)


def loop(optimizer, batches=BATCHES, **options):
    return optimizer.steps(batches, **options) if is_ours(optimizer) else batches


def backward(optimizer, loss, examples, **options):
    optimizer.backward(loss, examples, **options) if is_ours(optimizer) else loss.backward()


def before_steps(model, optimizer, batches=BATCHES, **options):
    """Yields between backward() and step()."""
    for ids in loop(optimizer, batches, **options):
        optimizer.zero_grad()
        loss_of(model, ids).backward()
        yield ids
        optimizer.step()


def after_steps(model, optimizer, batches=BATCHES, counts=False, **options):
    for ids in loop(optimizer, batches, **options):
        optimizer.zero_grad()
        loss = loss_of(model, ids)
        backward(optimizer, loss, len(ids)) if counts else loss.backward()
        optimizer.step()
        yield ids


def train(model, optimizer, batches=BATCHES, **options):
    list(after_steps(model, optimizer, batches, **options))


def a_pass(name="pass", batch=5, items=35, **options):
    return paceline.Pass(name, items, batch, fingerprint="ids", **options)


def train_pass(model, optimizer, shared, **options):
    """Gives the items that were handed out."""
    seen = []
    for items in optimizer.steps(shared, **options):
        loss_of(model, IDS[items]).backward()
        optimizer.step()
        seen += items.tolist()
    return seen


def trained_alone(batches=BATCHES, norm=True):
    model, optimizer = wrap(None, norm=norm)
    train(model, optimizer, batches)
    return model


def assert_job_has(job, model):
    served = Model(norm=isinstance(model.norm, nn.BatchNorm1d))
    pt.attach(served, job)
    assert_close(served.state_dict(), model.state_dict(), atol=1e-5, rtol=1e-5)


def assert_alike(worker, script, make=sgd, **options):
    """Runs script(model, optimizer) in PyTorch and on the job, and compares results and weights."""
    theirs, ours = wrap(None, make, options.get("norm", True)), wrap(worker, make, **options)
    assert_close(script(*ours), script(*theirs), atol=1e-5, rtol=1e-5)
    assert_close(ours[0].state_dict(), theirs[0].state_dict(), atol=1e-5, rtol=1e-5)
    assert_job_has(worker.job, theirs[0])


def on_ranks(job, script, ranks=2):
    """Runs script(worker, rank) in a thread for each. All have joined before any takes a step."""

    def run(worker, rank):
        with worker:
            return script(worker, rank)

    workers = [paceline.connect(job, f"w{rank}") for rank in range(ranks)]
    with ThreadPoolExecutor(ranks) as pool:
        return list(pool.map(run, workers, range(ranks)))


def command(job, *words):
    line = [sys.executable, "-m", "paceline", *map(str, words), "--job", job]
    subprocess.run(line, check=True, stdout=subprocess.DEVNULL)
