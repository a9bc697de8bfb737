"""Draws a script, and runs it in plain PyTorch and on a cluster in lockstep, with a restart.

TORCH_SEEDS=100:400 runs other seeds.
"""

import contextlib
import copy
import os
import random
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
import torch
from torch import nn, optim
from torch.nn.functional import mse_loss
from torch.optim import lr_scheduler
from torch.testing import assert_close

import paceline
import paceline.torch as pt

FOUND_FAULTS = {34, 41, 69, 82, 174}
SEEDS = sorted({*range(*map(int, os.environ.get("TORCH_SEEDS", "0:16").split(":"))), *FOUND_FAULTS})
EPOCHS, STEPS, BAG = 3, 4, 3
TOTAL = EPOCHS * STEPS

OPTIMIZERS = [
    (optim.SGD, {"lr": 0.1}),
    (optim.SGD, {"lr": 0.1, "weight_decay": 0.05}),
    (optim.SGD, {"lr": 0.05, "momentum": 0.9}),
    (optim.SGD, {"lr": 0.05, "momentum": 0.8, "nesterov": True, "weight_decay": 0.01}),
    (optim.SGD, {"lr": 0.05, "momentum": 0.8, "dampening": 0.3}),
    (optim.Adagrad, {"lr": 0.1, "eps": 1e-3}),
    (optim.Adagrad, {"lr": 0.1, "lr_decay": 0.1, "initial_accumulator_value": 0.1}),
    (optim.Adam, {"lr": 0.03, "eps": 1e-3}),
    (optim.Adam, {"lr": 0.03, "eps": 1e-3, "amsgrad": True, "weight_decay": 0.01}),
    (optim.AdamW, {"lr": 0.03, "eps": 1e-3, "weight_decay": 0.2}),
    (optim.RMSprop, {"lr": 0.01, "eps": 1e-3}),
    (optim.RMSprop, {"lr": 0.005, "eps": 1e-3, "momentum": 0.7, "centered": True}),
]


def one_cycle(optimizer):
    cycles = "betas" in optimizer.defaults or bool(optimizer.defaults.get("momentum"))
    peaks = [group["lr"] for group in optimizer.param_groups]
    return lr_scheduler.OneCycleLR(optimizer, peaks, total_steps=TOTAL + 1, cycle_momentum=cycles)


def by_group(optimizer):
    shapes = [lambda step: min(step / 3, 1), lambda step: 0.9**step]
    return lr_scheduler.LambdaLR(optimizer, shapes[: len(optimizer.param_groups)])


def warm_up_then_cosine(optimizer):
    parts = [
        lr_scheduler.LinearLR(optimizer, 0.2, total_iters=3),
        lr_scheduler.CosineAnnealingLR(optimizer, TOTAL),
    ]
    return lr_scheduler.SequentialLR(optimizer, parts, [3])


SCHEDULES = [
    None,
    one_cycle,
    by_group,
    warm_up_then_cosine,
    lambda optimizer: lr_scheduler.StepLR(optimizer, 2, 0.7),
    lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, TOTAL + 1),
]


class Plan:
    def __init__(self, seed):
        draw = random.Random(seed)

        def sometimes(chance=0.3):
            return draw.random() < chance

        self.seed, self.workers = seed, draw.choice([1, 1, 2, 3])
        alone = self.workers == 1
        self.kind, self.options = draw.choice(OPTIMIZERS)
        moves_all = self.kind not in (optim.SGD, optim.Adagrad) or bool(
            self.options.keys() & {"momentum", "weight_decay"}
        )
        # Ways in which the servers' update of rows is PyTorch's.
        ways = ["SparseAdam", "excluded"] if moves_all else ["plain", "plain", "SparseAdam"]
        self.rows = draw.choice(ways + ["all in each batch"] * 2 * (self.kind is not optim.Adam))
        sparse = self.rows == "SparseAdam"
        self.ids = 5 if self.rows == "all in each batch" else 40
        self.mode = draw.choice(["sum", "mean"] + ["max"] * (not sparse))
        self.padding = draw.choice([None, 0, -1])
        self.last_offset, self.weighted = sometimes(), self.mode == "sum" and sometimes(0.5)
        self.shared = sometimes()
        self.shared &= self.padding is None or self.rows != "all in each batch"
        self.pretrained, self.own_init = sometimes(), sometimes()
        self.batch_norm = alone and sometimes(0.5)  # Each worker normalises its own batch.
        self.grouped, self.schedule = sometimes(0.5), draw.choice(SCHEDULES)
        self.by_epoch, self.schedule_first = sometimes(), sometimes()
        self.accumulate = draw.choice([1, 1, 2, 3])
        self.counts_examples = not alone or sometimes(0.5)
        self.in_parts = self.counts_examples and self.accumulate == 1 and not self.batch_norm
        self.in_parts &= sometimes()
        self.second_loss = not self.in_parts and sometimes()
        self.penalty = not sparse and sometimes()
        self.clip = None if sparse or not alone else draw.choice([None, "norm", "value"])
        self.overflow_at = draw.randrange(TOTAL) if sometimes() else None
        self.clears = draw.choice(["before", "after", "model", "zeros"])
        self.unfreeze_at = draw.randrange(TOTAL) if sometimes() else 0
        self.peeks, self.pauses = sometimes(), alone and sometimes()
        self.goes_back = alone and sometimes()
        self.restart_at = draw.randrange(2, TOTAL - 1)
        self.wrapper = draw.choice([None, None, "module", "DataParallel", "compile" * alone])
        self.loads_schedule = sometimes()


class Model(nn.Module):
    def __init__(self, plan):
        super().__init__()
        self.plan, sparse = plan, plan.rows == "SparseAdam"
        options = {"padding_idx": plan.padding, "sparse": sparse}
        if plan.pretrained:
            rows = torch.randn(plan.ids, 4) / 2
            rows[plan.padding or 0] = 0
            self.user = nn.Embedding.from_pretrained(rows, freeze=False, **options)
        else:
            self.user = nn.Embedding(plan.ids, 4, **options)
        self.tags = nn.EmbeddingBag(
            plan.ids, 4, mode=plan.mode, include_last_offset=plan.last_offset, **options
        )
        if plan.own_init:
            self.tags.weight.data.uniform_(-0.5, 0.5)[plan.padding or 0] = 0
        if plan.shared:
            self.tags.weight = self.user.weight
        self.bottom = nn.Linear(8, 6, bias=False)
        self.norm = nn.BatchNorm1d(6) if plan.batch_norm else nn.Identity()
        self.top = nn.Linear(6, 1)

    def forward(self, ids, weights):
        offsets = torch.arange(len(ids) + self.plan.last_offset) * BAG
        weights = weights.flatten() if self.plan.weighted else None
        tags = self.tags(ids[:, 1:].flatten(), offsets, weights)
        hidden = self.norm(self.bottom(torch.cat([self.user(ids[:, 0]), tags], 1)))
        return self.top(hidden.tanh()).squeeze(1)


class Wrapper(nn.Module):
    def __init__(self, model):
        super().__init__()
        self.inner = model

    def forward(self, *inputs):
        return self.inner(*inputs)


WRAPPERS = {
    "module": Wrapper,
    "DataParallel": nn.DataParallel,
    "compile": lambda model: torch.compile(model, backend="eager"),
}


def batch_of(plan, worker, index):
    source = torch.Generator().manual_seed(hash((plan.seed, worker, index)) % 2**32)
    size = 6 + 3 * worker  # Unequal, so that a mean of means would be wrong.
    ids = torch.randint(plan.ids, (size, 1 + BAG), generator=source)
    if plan.rows == "all in each batch":
        ids[: plan.ids, :2] = torch.arange(plan.ids)[:, None]
    return ids, torch.rand(size, BAG, generator=source), torch.randn(size, generator=source)


class Script:
    """One process's training. With a worker it differs only where a port does."""

    def __init__(self, plan, model, ranks, worker=None, wrapper=None):
        self.plan, self.core, self.ranks, self.worker = plan, model, ranks, worker
        self.seen, self.best = {}, None
        if worker:
            excluded = ["user", "tags"] * (plan.rows == "excluded")
            pt.convert(model, sparse_updates=plan.rows == "all in each batch", exclude=excluded)
        self.model = WRAPPERS[wrapper](model) if wrapper else model
        self.optimizers = inner = self._make_optimizers()
        if plan.schedule_first:
            self._make_schedulers(inner)
        if worker:
            self.optimizers = [pt.Optimizer(inner, self.model, worker)]
        if not plan.schedule_first:
            self._make_schedulers(inner if len(inner) > 1 else self.optimizers)
        self.scaler = torch.amp.GradScaler("cpu", enabled=plan.overflow_at is not None)

    def _make_optimizers(self):
        plan, core = self.plan, self.core
        rows = list(dict.fromkeys([core.user.weight, core.tags.weight]))
        tower = [each for part in (core.bottom, core.norm) for each in part.parameters()]
        top = list(core.top.parameters())
        others = [optim.SparseAdam(rows, 0.05)] if plan.rows == "SparseAdam" else []
        tower += [] if others else rows
        if not plan.grouped:
            return [plan.kind(tower + top, **plan.options), *others]
        groups = [{"params": tower}, {"params": top, "lr": plan.options["lr"] / 3}]
        return [plan.kind(groups, **plan.options), *others]

    def _make_schedulers(self, optimizers):
        self.schedulers = list(map(self.plan.schedule, optimizers)) if self.plan.schedule else []

    def train(self, start, stop):
        plan, each_step = self.plan, self.plan.accumulate
        for epoch in range(start // STEPS, EPOCHS):
            indices = range(max(start, epoch * STEPS) * each_step, (epoch + 1) * STEPS * each_step)
            batches = (
                [*map(torch.cat, zip(*(batch_of(plan, r, i) for r in self.ranks), strict=True)), i]
                for i in indices
            )
            for *batch, index in self.optimizers[0].steps(batches) if self.worker else batches:
                self._train_batch(batch, index // each_step, index % each_step)
                if index + 1 == stop * each_step and stop % STEPS:
                    return
            for scheduler in self.schedulers if plan.by_epoch else ():
                scheduler.step()
            with self.optimizers[0].paused() if self.worker and plan.pauses else NOTHING:
                self.seen[f"epoch {epoch}"] = self.predict()
            if plan.goes_back and epoch == 0:
                self.best = copy.deepcopy(self.core.state_dict())
            if plan.goes_back and epoch == 1:
                self.core.load_state_dict(self.best)
            if (epoch + 1) * STEPS == stop:
                return

    def _train_batch(self, batch, step, part):
        plan = self.plan
        self.core.bottom.requires_grad_(step >= plan.unfreeze_at)
        if part == 0 and plan.clears != "after":
            self._clear()
        self._backward(batch, torch.inf if step == plan.overflow_at else 1 / plan.accumulate)
        if part + 1 < plan.accumulate:
            return
        if plan.clip:
            self.scaler.unscale_(self.optimizers[0])
            clip = nn.utils.clip_grad_norm_ if plan.clip == "norm" else nn.utils.clip_grad_value_
            clip(self.model.parameters(), 0.3 if plan.clip == "norm" else 0.05)
        for optimizer in self.optimizers:
            self.scaler.step(optimizer)
        self.scaler.update()
        for scheduler in () if plan.by_epoch else self.schedulers:
            scheduler.step()
        if plan.clears == "after":
            self._clear()
        if plan.peeks:
            self.seen[f"step {step}"] = self.predict() if step % 2 else self.core.top.bias.item()

    def _clear(self):
        for each in [self.model] if self.plan.clears == "model" else self.optimizers:
            each.zero_grad(set_to_none=self.plan.clears != "zeros")

    def _backward(self, batch, factor):
        plan, counts = self.plan, self.worker and self.plan.counts_examples
        for part in (slice(2), slice(2, None)) if counts and plan.in_parts else (slice(None),):
            ids, weights, targets = (each[part] for each in batch)
            loss = mse_loss(self.model(ids, weights), targets)
            if plan.penalty:
                loss = loss + 0.01 * sum(each.square().sum() for each in self.model.parameters())
            loss = self.scaler.scale(loss * factor)
            self.optimizers[0].backward(loss, len(ids)) if counts else loss.backward()
            if plan.second_loss:
                second = self.core.user(ids[:, 1]).square().mean()
                self.scaler.scale(second * factor).backward()

    @torch.no_grad()
    def predict(self):
        self.model.eval()
        ids, weights, _ = batch_of(self.plan, 9, 0)
        predictions = self.model(ids, weights)
        self.model.train()
        return predictions

    def saved(self):
        parts = *self.optimizers, *self.schedulers
        return copy.deepcopy([each.state_dict() for each in parts]), self.best

    def resume(self, saved):
        states, self.best = saved
        parts = zip((*self.optimizers, *self.schedulers), states, strict=True)
        for each, state in islice(parts, None if self.plan.loads_schedule else 0):
            each.load_state_dict(state)


NOTHING = contextlib.nullcontext()


def run_on(job, plan, models, start, stop, earlier=None):
    # All connect first, since lockstep waits only for those who have.
    workers = [paceline.connect(job) for _ in models]
    scripts = [
        Script(plan, model, [rank], worker, plan.wrapper if earlier else None)
        for rank, (model, worker) in enumerate(zip(models, workers, strict=True))
    ]

    def run(rank):
        with scripts[rank].worker:
            if earlier:
                scripts[rank].resume(earlier[rank].saved())
            scripts[rank].train(start, stop)

    with ThreadPoolExecutor(len(models)) as pool:
        list(pool.map(run, range(len(models))))
    return scripts


@pytest.mark.filterwarnings("ignore:Sparse invariant checks", "ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("seed", SEEDS)
def test_a_drawn_script_predicts_as_in_pytorch(seed, tmp_path):
    plan = Plan(seed)
    print(vars(plan))
    torch.manual_seed(seed)
    first, ranks = Model(plan), range(plan.workers)
    plain = Script(plan, copy.deepcopy(first), ranks)
    untrained = plain.predict()
    plain.train(0, TOTAL)
    expected = plain.predict()
    assert not torch.allclose(expected, untrained, atol=1e-3)

    with paceline.local_cluster(replicas=1, spares=0, mode="lockstep", durability="memory") as job:
        before = run_on(job, plan, [first, *(Model(plan) for _ in ranks[1:])], 0, plan.restart_at)
        after = run_on(job, plan, [Model(plan) for _ in ranks], plan.restart_at, TOTAL, before)
        for early, late in zip(before, after, strict=True):
            assert_close(early.seen | late.seen, plain.seen, atol=1e-4, rtol=1e-4)
        scorer = Script(plan, Model(plan), ranks)
        pt.attach(scorer.model, job)
        assert_close(scorer.predict(), expected, atol=1e-4, rtol=1e-4)
        paceline.export(tmp_path / "model.safetensors", job)
    server = Script(plan, Model(plan), ranks)
    pt.load(server.model, tmp_path / "model.safetensors")
    assert_close(server.predict(), expected, atol=1e-4, rtol=1e-4)
