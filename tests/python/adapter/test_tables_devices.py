"""A model that is not on the host. PyTorch's lazy device needs no hardware."""

import copy

import pytest
import torch
import torch._lazy.ts_backend
from tables_support import EDITS, loop, sgd
from torch import nn
from torch.testing import assert_close

import paceline.torch as pt

BATCHES = torch.randint(8, (4, 5, 3), generator=torch.Generator().manual_seed(0))


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.user = nn.Embedding(8, 2, padding_idx=0)
        self.tags = nn.EmbeddingBag(8, 2, padding_idx=1)
        self.top = nn.Linear(4, 1)
        self.register_buffer("calls", torch.zeros(1))
        self.register_buffer("salt", torch.tensor(2**40 + 1))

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
    train(model, pt.Optimizer(sgd(model), model, worker, buffers={"calls": "sum"}), device)
    assert model(BATCHES[0].to(device)).device.type == device.type
    plain(BATCHES[0])
    assert_close(model.state_dict(), plain.state_dict(), check_device=False)
    with pytest.raises(ValueError, match="calls"):
        worker.close()
    pt.attach(model, worker.job)


def test_a_model_on_a_device_is_edited_and_its_gradients_are_seen(worker, device):
    plain = Model()
    model = pt.convert(copy.deepcopy(plain)).to(device)
    optimizer = pt.Optimizer(sgd(model), model, worker, buffers={"calls": "sum"}, **EDITS)
    with optimizer.editing("halve"):
        for each in model, plain:
            each.user.weight.data.mul_(0.5)
            each.salt += 1
    for ids in optimizer.steps(BATCHES[:1]):
        model(ids.to(device)).sum().backward()
        plain(ids).sum().backward()
        assert_close(model.user.weight.grad.norm().cpu(), plain.user.weight.grad.norm())
        optimizer.step()
    sgd(plain).step()
    pt.attach(served := Model(), worker.job)
    assert_close(served.state_dict(), plain.state_dict())
