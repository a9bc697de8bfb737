"""A model that is not on the host. PyTorch's lazy device needs no hardware."""

import copy

import pytest
import torch
import torch._lazy.ts_backend
from torch import nn
from torch.testing import assert_close
from torch_support import lockstep_job, lone_worker, loop, sgd  # noqa: F401

import paceline.torch as pt

BATCHES = torch.randint(8, (4, 5, 3), generator=torch.Generator().manual_seed(0))


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.user = nn.Embedding(8, 2, padding_idx=0)
        self.tags = nn.EmbeddingBag(8, 2, padding_idx=1)
        self.top = nn.Linear(4, 1)
        self.register_buffer("calls", torch.zeros(1))

    def forward(self, ids):
        self.calls += 1
        return self.top(torch.cat([self.user(ids[:, 0]), self.tags(ids[:, 1:])], 1))


def train(model, optimizer, device):
    for ids in loop(optimizer, BATCHES):
        optimizer.zero_grad()
        model(ids.to(device)).square().mean().backward()
        optimizer.step()


@pytest.fixture(scope="module")
def device():
    torch._lazy.ts_backend.init()
    return torch.device("lazy")


def test_a_model_on_a_device_trains_as_on_the_host(worker, device):
    plain = Model()
    model = pt.convert(copy.deepcopy(plain)).to(device)
    train(plain, sgd(plain), "cpu")
    train(model, pt.Optimizer(sgd(model), model, worker), device)
    assert model(BATCHES[0].to(device)).device.type == device.type
    plain(BATCHES[0])
    assert_close(model.state_dict(), plain.state_dict(), check_device=False)
