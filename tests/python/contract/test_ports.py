"""Loops in the manner of three well-known libraries port in a few lines, and survive a kill.

Each script is plain PyTorch, and its port is what stands under `is_plain` or goes through toy.
"""

import copy
import math

import pytest
import torch
from torch.nn.functional import mse_loss
from torch.optim.lr_scheduler import LRScheduler, StepLR
from torch.utils.data import DataLoader, TensorDataset

import paceline
import paceline.torch as pt
from contract import toy
from contract.launches import assert_same, in_pytorch
from contract.toy import BATCH, IDS, ITEMS, TARGETS

ROWS = TensorDataset(IDS[:ITEMS], TARGETS[:ITEMS])


def wrap(optimizer, model, is_plain, **options):
    """Under its old name a restart gets its unsaved batch back at once, so the order is kept."""
    if is_plain:
        return optimizer
    return pt.Optimizer(optimizer, model, paceline.connect(name="only"), **options)


class FitsItself(toy.Model):
    """As in DeepCTR-Torch, it owns its optimizer, and its loss is a sum with a penalty."""

    def __init__(self):
        super().__init__()
        self.penalised = [self.top.weight]

    def fit(self, epochs):
        logs = {"history": []}
        for epoch in toy.epochs(self.optim, "fit", epochs, logs):
            self.train()
            batches = toy.steps(self.optim, DataLoader(ROWS, BATCH), shared=True)
            for index, (x, y) in enumerate(batches):
                self.optim.zero_grad()
                penalty = sum(0.01 * it.square().sum() for it in self.penalised)
                (mse_loss(self(x), y, reduction="sum") + penalty).backward()
                self.optim.step()
                if (epoch, index) == (1, 2):
                    toy.die_once(self.optim)
            logs["history"].append(toy.validate(self.eval()))
            if logs["history"][-1] == min(logs["history"]):
                torch.save(self.state_dict(), "best.pt")
        return logs["history"]


def like_deepctr(is_plain=False):
    model = FitsItself() if is_plain else pt.convert(FitsItself())
    adagrad = torch.optim.Adagrad(model.parameters(), lr=0.1)
    model.optim = wrap(adagrad, model, is_plain, reduction="sum")
    return model.fit(3), torch.load("best.pt")


class EarlyStopper:
    def __init__(self, patience):
        self.patience, self.trials, self.best_loss, self.best_weights = patience, 0, math.inf, None

    def should_stop(self, loss, weights):
        self.trials += 1
        if loss < self.best_loss:
            self.trials, self.best_loss, self.best_weights = 0, loss, copy.deepcopy(weights)
        return self.trials == self.patience


def like_rechub(is_plain=False):
    """Its stopper keeps a copy of the best weights, which it puts back at the end."""
    model, stopper = toy.make_model(is_plain), EarlyStopper(patience=2)
    optimizer = wrap(toy.sgd(model, lr=0.2), model, is_plain)
    scheduler = StepLR(optimizer, step_size=2, gamma=0.8)
    for epoch in toy.epochs(optimizer, "fit", 20, vars(stopper)):
        for x, y in toy.steps(optimizer, DataLoader(ROWS, BATCH), shared=True):
            loss = mse_loss(model(x), y + (epoch > 1))  # Later epochs make it worse.
            model.zero_grad()
            loss.backward()
            optimizer.step()
            if stopper.trials:
                toy.die_once(optimizer)
        scheduler.step()
        if stopper.should_stop(toy.validate(model), model.state_dict()):
            break
    model.load_state_dict(stopper.best_weights)
    assert stopper.trials == 2
    return toy.weights(model), optimizer.param_groups[0]["lr"]


class WarmUpAndDecay(LRScheduler):
    """It counts by `_step_count`, and remembers its last rates, as the reference DLRM's does."""

    def get_lr(self):
        if self._step_count < 4:
            self.held = [rate * self._step_count / 4 for rate in self.base_lrs]
        elif 8 <= self._step_count < 14:
            self.held = [rate * ((14 - self._step_count) / 6) ** 2 for rate in self.base_lrs]
        return self.held


def like_dlrm(is_plain=False):
    """It tests every four batches, and saves the best model."""
    model, best = toy.make_model(is_plain), {"loss": math.inf, "tests": []}
    sgd = toy.sgd(model)
    policy = WarmUpAndDecay(sgd)
    optimizer = wrap(sgd, model, is_plain, scheduler=policy)
    day = paceline.Pass("day", 16 * BATCH, BATCH, fingerprint="v1")
    for part in toy.epochs(optimizer, "tests", 4, best):
        plain = toy.loader(4 * BATCH * part, 4 * BATCH * (part + 1))
        for items in plain if is_plain else optimizer.steps(day, limit=4):
            toy.step(model, optimizer, items)
            policy.step()
            if policy.last_epoch == 10:
                toy.die_once(optimizer)
        best["tests"].append(loss := toy.validate(model))
        if loss < best["loss"]:
            best["loss"] = loss
            torch.save(model.state_dict(), "best.pt")
    return best, torch.load("best.pt")


@pytest.mark.parametrize("script", [like_deepctr, like_rechub, like_dlrm])
def test_a_port_gets_pytorchs_result_through_a_kill(job, script):
    assert_same(job.run(script), in_pytorch(script, True))
    assert (job.folder / "died").exists()
