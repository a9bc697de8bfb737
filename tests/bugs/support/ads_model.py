"""A small click model, its data and its loop."""

import tempfile

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline
import paceline.torch as pt


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.ads, self.top = nn.Embedding(50, 4), nn.Linear(4, 1)
        self.register_buffer("calibration", torch.zeros(1))

    def forward(self, ids):
        return self.top(self.ads(ids)).squeeze(1) + self.calibration


IDS = torch.randint(50, (2048,), generator=torch.Generator().manual_seed(0))
CLICKS = (IDS % 2).float()
BATCHES = list(torch.arange(len(IDS)).split(64))


def join(job, **options):
    model, worker = pt.convert(Model()), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=0.5)
    return model, worker, pt.Optimizer(sgd, model, worker, **options)


def train(model, optimizer, batches):
    for batch in optimizer.steps(batches):
        optimizer.zero_grad()
        log_loss(model(IDS[batch]), CLICKS[batch]).backward()
        optimizer.step()


def exported(job, home):
    """The state_dict() of a fresh model that is filled from an export of the job."""
    path, fresh = tempfile.mkdtemp(dir=home) + "/model.safetensors", Model()
    paceline.export(path, job)
    pt.load(fresh, path)
    return fresh.state_dict()


def differences(one, other):
    found = {name: (one[name] - other[name]).abs().max().item() for name in one}
    return {name: round(size, 5) for name, size in found.items() if size > 1e-5}
