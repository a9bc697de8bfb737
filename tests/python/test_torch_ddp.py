"""Draws two days of training for several ranks, and runs them under DDP and on a cluster.

On the cluster the ranks restart during the first day, and the second may be in a restored job.
TORCH_SEEDS=100:400 runs other seeds.
"""

import contextlib
import copy
import os
import random
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from test_torch_differential import EPOCHS, OPTIMIZERS, SCHEDULES, STEPS, TOTAL
from torch import nn, optim
from torch.nn.functional import mse_loss
from torch.testing import assert_close
from torch_support import in_threads

import paceline
import paceline.torch as pt

SEEDS = range(*map(int, os.environ.get("TORCH_SEEDS", "0:12").split(":")))
ROWS, MAX_NORM, MAX_VALUE = 23, 0.3, 0.05
CLIP_OPTIONS = {
    "norm": {"clip_norm": MAX_NORM},
    "auto": {"clip_norm": "auto"},
    "value": {"clip_value": MAX_VALUE},
    None: {},
}
ALONE_ON_LOOPBACK = (
    "unshare",
    "--map-root-user",
    "--net",
    "sh",
    "-c",
    'ip link set lo up && "$@"',
    "-",
)


class Plan:
    def __init__(self, seed):
        draw = random.Random(seed)

        def sometimes(chance=0.3):
            return draw.random() < chance

        self.seed, self.ranks = seed, 2 + seed % 3
        self.clip = list(CLIP_OPTIONS)[seed % 4]
        self.kind, self.options = draw.choice(OPTIMIZERS)
        moves_all = self.kind not in (optim.SGD, optim.Adagrad) or bool(
            self.options.keys() & {"momentum", "weight_decay"}
        )
        # Rows of such an optimizer get one of their own, or stay dense.
        self.rows = draw.choice(["Adagrad", "Adagrad", "excluded"]) if moves_all else "plain"
        self.schedule, self.by_epoch = draw.choice(SCHEDULES), sometimes()
        self.accumulate = draw.choice([1, 1, 2, 3])
        self.batch_norm, self.counts_examples = sometimes(0.5), sometimes(0.5)
        self.overflow_at = draw.randrange(TOTAL) if sometimes() else None
        self.unscales, self.halves, self.pauses = sometimes(), sometimes(), sometimes(0.5)
        self.restart_at = draw.randrange(1, TOTAL)
        self.moves_overnight = sometimes(0.5)
        self.overflowing = draw.sample(range(self.ranks), draw.choice([1, 1, self.ranks]))


class Model(nn.Module):
    """Each one starts differently, its hash too."""

    def __init__(self, plan):
        super().__init__()
        self.user, self.tags = nn.Embedding(ROWS, 4), nn.EmbeddingBag(ROWS, 4, padding_idx=0)
        self.bottom, self.top = nn.Linear(8, 6, bias=False), nn.Linear(6, 1)
        self.norm = nn.BatchNorm1d(6) if plan.batch_norm else nn.Identity()
        self.register_buffer("salt", torch.randint(2**60, 2**61, ()))
        self.register_buffer("ceiling", torch.tensor([torch.inf] * 5 + [torch.rand(())]))
        self.register_buffer("ids_seen", torch.zeros((), dtype=torch.int64))
        self.calls = 0

    def forward(self, ids):
        if self.training:
            self.ids_seen += ids.sum()
            self.calls += 1
        ids = (ids + self.salt) % ROWS
        hidden = self.bottom(torch.cat([self.user(ids[:, 0]), self.tags(ids[:, 1:])], 1))
        return self.top(self.norm(hidden).minimum(self.ceiling).tanh()).squeeze(1)

    def get_extra_state(self):
        return {"calls": self.calls}

    def set_extra_state(self, state):
        self.calls = state["calls"]


def new_model(plan, seed):
    torch.manual_seed(seed)
    return Model(plan)


def batch_of(plan, day, rank, index):
    source = torch.Generator().manual_seed(hash((plan.seed, day, rank, index)) % 2**32)
    spike = 20 if index // plan.accumulate % 5 == 3 and plan.clip and rank == 1 else 1
    return torch.randint(99, (8, 4), generator=source), spike * torch.randn(8, generator=source)


def outcome_of(plan, model):
    model.eval()
    with torch.no_grad():
        predictions = model(batch_of(plan, 9, 0, 0)[0])
    model.train()
    return {"predictions": predictions, "state": copy.deepcopy(model.state_dict())}


class Script:
    """What the two ways to train have in common."""

    def __init__(self, plan, rank, model):
        self.plan, self.rank, self.model, self.call, self.seen = plan, rank, model, model, {}
        rows = [model.user.weight, model.tags.weight] if plan.rows == "Adagrad" else []
        rest = [it for it in model.parameters() if not any(it is row for row in rows)]
        self.inner = [plan.kind(rest, **plan.options)]
        self.inner += [optim.Adagrad(rows, 0.1, eps=1e-3)] if rows else []
        self.optimizers = self.inner
        self.scaler = torch.amp.GradScaler("cpu", enabled=plan.overflow_at is not None)

    def begin_day(self):
        self.schedulers = list(map(self.plan.schedule, self.inner)) if self.plan.schedule else []

    def indices(self, epoch, start=0):
        each = self.plan.accumulate
        return range(max(start, epoch * STEPS) * each, (epoch + 1) * STEPS * each)

    def train_batch(self, day, index):
        plan = self.plan
        step, part = divmod(index, plan.accumulate)
        for optimizer in self.optimizers if part == 0 else ():
            optimizer.zero_grad()
        ids, targets = batch_of(plan, day, self.rank, index)
        loss = mse_loss(self.call(ids), targets) / plan.accumulate
        overflows = step == plan.overflow_at and self.rank in plan.overflowing
        self.backward(self.scaler.scale(loss * (torch.inf if overflows else 1)))
        if part + 1 < plan.accumulate:
            return
        if plan.halves:
            self.model.top.weight.grad /= 2
        self.before_step()
        for optimizer in self.optimizers:
            self.scaler.step(optimizer)
        self.scaler.update()
        for scheduler in () if plan.by_epoch else self.schedulers:
            scheduler.step()

    def end_epoch(self, day, epoch):
        for scheduler in self.schedulers if self.plan.by_epoch else ():
            scheduler.step()
        self.seen[day, epoch] = outcome_of(self.plan, self.model)


class UnderDdp(Script):
    def run(self):
        self.call, self.running_norm, self.clocks = (
            nn.parallel.DistributedDataParallel(self.model),
            0,
            0,
        )
        first = [dict(optimizer.param_groups[0]) for optimizer in self.inner]
        for day in range(2):
            for optimizer, group in zip(self.inner, first, strict=True):
                optimizer.param_groups[0] = dict(group)
            self.begin_day()
            for epoch in range(EPOCHS):
                for index in self.indices(epoch):
                    self.train_batch(day, index)
                self.end_epoch(day, epoch)

    def backward(self, loss):
        loss.backward()
        # The one documented difference: a job keeps the ranks' mean of these, and DDP rank 0's.
        for statistic in filter(torch.is_floating_point, self.model.norm.buffers()):
            dist.all_reduce(statistic.div_(self.plan.ranks))

    def before_step(self):
        for optimizer in self.optimizers:
            self.scaler.unscale_(optimizer)
        clip, parameters = self.plan.clip, list(self.model.parameters())
        if not all(it.grad.isfinite().all() for it in parameters):
            return
        if clip == "norm":
            nn.utils.clip_grad_norm_(parameters, MAX_NORM)
        elif clip == "value":
            nn.utils.clip_grad_value_(parameters, MAX_VALUE)
        elif clip == "auto":
            limit = 2 * self.running_norm or torch.inf
            norm = min(nn.utils.clip_grad_norm_(parameters, limit).item(), limit)
            self.clocks += 1
            self.running_norm += (norm - self.running_norm) / min(self.clocks, 20)


class OnCluster(Script):
    def run(self, worker, day, start, stop):
        plan, self.trace = self.plan, []
        pt.convert(self.model, exclude=["user", "tags"] * (plan.rows == "excluded"))
        options = {"rank": self.rank, "schedule": f"day {day}", **CLIP_OPTIONS[plan.clip]}
        with worker:
            optimizer = pt.Optimizer(self.inner, self.model, worker, **options)
            self.optimizers = [optimizer]
            self.begin_day()
            for epoch in optimizer.epochs(f"day {day}", EPOCHS):
                if epoch * STEPS == stop:
                    return
                for index in optimizer.steps(self.indices(epoch, start)):
                    if index == stop * plan.accumulate:
                        return
                    self.trace.append((optimizer.clock, round(optimizer.param_groups[0]["lr"], 5)))
                    self.train_batch(day, index)
                with optimizer.paused() if plan.pauses else contextlib.nullcontext():
                    self.end_epoch(day, epoch)

    def backward(self, loss):
        self.optimizers[0].backward(loss, 8) if self.plan.counts_examples else loss.backward()

    def before_step(self):
        if self.plan.unscales:
            self.scaler.unscale_(self.optimizers[0])


def run_ddp_rank(rank, plan, folder):
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=plan.ranks)
    script = UnderDdp(plan, rank, new_model(plan, rank))
    script.run()
    torch.save(script.seen, folder / f"rank{rank}")
    dist.destroy_process_group()


def run_on(job, plan, day, start, stop):
    """Each rank's outcomes. All connect first, since lockstep waits only for those who have."""
    ranks, is_first = range(plan.ranks), day == start == 0
    scripts = [OnCluster(plan, r, new_model(plan, r if is_first else 50 + r)) for r in ranks]
    in_threads(*[partial(it.run, paceline.connect(job), day, start, stop) for it in scripts])
    # A failure then shows each step's clock and rate, and whether the job lost a worker.
    print(*(it.trace for it in scripts), sep="\n")
    subprocess.run([Path(sys.executable).with_name("paceline"), "events", "--job", job], check=True)
    return [it.seen for it in scripts]


@pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")
@pytest.mark.parametrize("seed", SEEDS)
def test_two_drawn_days_leave_the_state_dict_of_ddp(seed, tmp_path):
    plan = Plan(seed)
    print(vars(plan))
    command = [*ALONE_ON_LOOPBACK, sys.executable, __file__, str(seed), tmp_path]
    subprocess.run(command, check=True, env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"})
    expected = torch.load(tmp_path / "rank0")
    last = expected[1, EPOCHS - 1]
    assert not torch.allclose(expected[0, 0]["predictions"], last["predictions"], atol=1e-3)
    assert_same = partial(assert_close, atol=2e-4, rtol=1e-4)

    def assert_whole(model):
        assert_same(outcome_of(plan, model), last)

    cluster = partial(paceline.local_cluster, replicas=1, mode="lockstep", durability="memory")
    with contextlib.ExitStack() as stack:
        job = stack.enter_context(cluster(shards=2, spares=0))
        runs = [run_on(job, plan, 0, 0, plan.restart_at), run_on(job, plan, 0, plan.restart_at, -1)]
        if plan.moves_overnight:
            paceline.checkpoint(tmp_path / "night", job)
            job = stack.enter_context(cluster(shards=3, spares=0))
            paceline.restore(tmp_path / "night", job)
        followed, attached, loaded = (new_model(plan, seed) for seed in (70, 71, 72))
        follower = stack.enter_context(pt.follow(followed, job))
        runs.append(run_on(job, plan, 1, 0, -1))
        for rank in range(plan.ranks):
            assert_same({key: it for run in runs for key, it in run[rank].items()}, expected)
        follower.refresh()
        with follower.snapshot():
            assert_whole(followed)
        pt.attach(attached, job)
        assert_whole(attached)
        paceline.export(tmp_path / "model.safetensors", job)
    pt.load(loaded, tmp_path / "model.safetensors")
    assert_whole(loaded)


if __name__ == "__main__":
    drawn = Plan(int(sys.argv[1]))
    arguments = drawn, Path(sys.argv[2])
    torch.multiprocessing.start_processes(run_ddp_rank, arguments, drawn.ranks, start_method="fork")
