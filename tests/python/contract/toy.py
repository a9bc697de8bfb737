"""What the scripts share: a small model, its data, and a way to die."""

import os
import signal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

ITEMS, BATCH = 64, 8
IDS = torch.randint(20, (1024, 2), generator=torch.Generator().manual_seed(0))
TARGETS = torch.rand(1024, generator=torch.Generator().manual_seed(1)) + IDS[:, 0] % 2
HELD_OUT = torch.arange(960, 1024)


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.user, self.top = nn.Embedding(20, 4), nn.Linear(8, 1)

    def forward(self, ids):
        return self.top(self.user(ids).flatten(1)).squeeze(1)


def make_model(is_plain=False):
    return Model() if is_plain else pt.convert(Model())


def sgd(model, lr=0.05):
    return torch.optim.SGD(model.parameters(), lr=lr)


def wrap(optimizer, model, is_plain=False, **options):
    return optimizer if is_plain else pt.Optimizer(optimizer, model, paceline.connect(), **options)


def set_up(is_plain=False, **options):
    """Gives the model and its optimizer."""
    model = make_model(is_plain)
    return model, wrap(sgd(model), model, is_plain, **options)


def is_ours(optimizer):
    return isinstance(optimizer, pt.Optimizer)


def own_rank():
    return int(os.environ["RANK"])


def loader(start=0, end=ITEMS):
    return DataLoader(range(start, end), BATCH)


def a_pass(name, fingerprint="v1", **options):
    return paceline.Pass(name, ITEMS, BATCH, fingerprint=fingerprint, **options)


def write_items(path, start, end):
    pq.write_table(pa.table({"item": range(start, end)}), path)


def epochs(optimizer, name, count, state=None):
    return optimizer.epochs(name, count, state) if is_ours(optimizer) else range(count)


def steps(optimizer, batches, **options):
    """In plain PyTorch, a loader stands in for a pass."""
    if is_ours(optimizer):
        return optimizer.steps(batches, **options)
    return loader() if isinstance(batches, paceline.Pass) else batches


def loss_of(model, items):
    items = torch.as_tensor(items).long()
    return (model(IDS[items]) - TARGETS[items]).square().mean()


def step(model, optimizer, items):
    optimizer.zero_grad()
    loss = loss_of(model, items)
    optimizer.backward(loss, len(items)) if is_ours(optimizer) else loss.backward()
    optimizer.step()


def train(model, optimizer, batches, **options):
    for items in steps(optimizer, batches, **options):
        step(model, optimizer, items)


def validate(model):
    with torch.no_grad():
        return loss_of(model, HELD_OUT).item()


def weights(model):
    return {name: it.detach().clone() for name, it in model.state_dict().items()}


def die_once(optimizer):
    """kill -9, in the first launch on a job that comes here. The last step is saved first."""
    if is_ours(optimizer) and not Path("died").exists():
        Path("died").touch()
        if optimizer.ticket is not None:
            optimizer.ticket.wait()
        os.kill(os.getpid(), signal.SIGKILL)


def note(*numbers):
    with open("notes", "a") as file:
        file.write(" ".join(str(int(it)) for it in numbers) + "\n")
