"""The moving average that the servers keep, against one that is kept by hand."""

import copy
import subprocess
import sys

import numpy as np
import pytest
import torch
from numpy.testing import assert_allclose, assert_array_equal
from torch import nn
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn
from torch.testing import assert_close
from torch_support import in_threads, lockstep_job, lone_worker, loop, sgd  # noqa: F401

import paceline
import paceline.torch as pt

DECAY, KEYS = 0.8, np.arange(30)
EVERYTHING = {"rows": KEYS, "tower": None, "blocks": None, "plain": None}


def flat(read):
    return np.concatenate([read[name].ravel() for name in EVERYTHING])


def averages(job):
    with paceline.observe(job) as observer, observer.snapshot() as snapshot:
        return flat(snapshot.read(EVERYTHING, averaged=True))


class Trainer:
    """Each table sits out some steps."""

    def __init__(self, worker, seed=0):
        self.worker, self.random = worker, np.random.default_rng(seed)
        options = {"init": paceline.Normal(1), "average": DECAY}
        in_blocks = paceline.Shampoo(0.1, block=8)
        worker.sparse("rows", 2, optimizer=paceline.Adam(0.1), expire_after=1000, **options)
        worker.dense("tower", 700, optimizer=paceline.SGD(0.1), **options)
        worker.dense("blocks", 300, optimizer=in_blocks, shape=(15, 20), **options)
        worker.dense("plain", 1)
        self.by_hand = averages(worker.job)

    def train(self, steps):
        for _ in range(steps):
            update = {
                "rows": (self.random.choice(KEYS, 3), self.random.normal(size=(3, 2))),
                "tower": self.random.normal(size=700),
                "blocks": self.random.normal(size=300),
            }
            chosen = {name: it for name, it in update.items() if self.random.random() < 0.6}
            self.worker.begin().push({**chosen, "plain": [1]}).wait()
            weights = flat(paceline.observe(self.worker.job).read(EVERYTHING))
            self.by_hand = DECAY * self.by_hand + (1 - DECAY) * weights
            self.by_hand[-1] = weights[-1]


def test_snapshots_followers_and_increments_agree_with_one_kept_by_hand(job, worker, tmp_path):
    trainer, exports = Trainer(worker), []
    assert worker.tables()["rows"].average == DECAY
    with paceline.follow(job, averaged=True) as follower, paceline.follow(job) as of_weights:
        for day in range(8):
            earlier = follower.wait()
            then = flat(earlier.read(EVERYTHING))
            trainer.train(1 + day % 3)
            served = averages(job)
            assert_allclose(served, trainer.by_hand, atol=1e-5)
            assert_array_equal(flat(follower.wait().read(EVERYTHING)), served)
            assert_array_equal(flat(earlier.read(EVERYTHING)), then)
            weights = flat(paceline.observe(job).read(EVERYTHING))
            assert_array_equal(flat(of_weights.wait().read(EVERYTHING)), weights)
            exports.append(tmp_path / f"{day}.safetensors")
            paceline.export(exports[-1], job, since=exports[-2] if day else None, averaged=True)
            assert_array_equal(flat(paceline.load_export(*exports).read(EVERYTHING)), served)
    paceline.export(tmp_path / "weights", job)
    assert_array_equal(flat(paceline.load_export(tmp_path / "weights").read(EVERYTHING)), weights)


def test_it_survives_failovers_rollbacks_restarts_and_another_shard_count(up, tmp_path):
    cluster, saved = up(mode="lockstep"), tmp_path / "saved"
    with cluster.connect("w") as worker, paceline.follow(cluster.job, averaged=True) as follower:
        trainer = Trainer(worker)
        trainer.train(4)
        cluster.kill_primary()
        for _ in range(3):  # Each checkpoint builds on the last.
            trainer.train(1)
            paceline.checkpoint(saved, cluster.job, keep=2)
        then = averages(cluster.job)
        assert_allclose(then, trainer.by_hand, atol=1e-5)
        trainer.train(3)
        paceline.restore(saved, cluster.job, replace=True)
        assert_array_equal(averages(cluster.job), then)
        assert_array_equal(flat(follower.wait().read(EVERYTHING)), then)
        Trainer(worker, seed=1).train(3)
        later = averages(cluster.job)
    cluster.run("down")
    cluster.run("up")
    assert_array_equal(averages(cluster.job), later)
    with paceline.local_cluster(shards=3, replicas=1, spares=0, mode="lockstep") as job:
        paceline.restore(saved, job)
        assert_array_equal(averages(job), then)
        with paceline.connect(job) as worker:
            trainer = Trainer(worker, seed=1)
            trainer.train(3)
        assert_allclose(averages(job), trainer.by_hand, atol=1e-5)
        assert_array_equal(averages(job), later)


def test_it_decays_by_clocks_however_many_rounds_they_take():
    with paceline.local_cluster(replicas=1, spares=0, mode=3, min_workers=4) as job:

        def work():
            with paceline.connect(job) as worker:
                worker.dense("still", 1, average=0.95)
                worker.dense("other", 1)
                for step, number in worker.steps(range(20), catch_up=False):
                    step.push({"other": [1], "still": [0.25 if number == 0 else 0]}).wait()

        in_threads(*[work] * 4)
        with paceline.observe(job).snapshot() as snapshot:
            average = snapshot.read({"still": None}, averaged=True)["still"]
    # Workers are up to three clocks apart, and the last to leave make whole clocks by themselves.
    assert 1 - 0.95**14 < average < 1 - 0.95**32


def test_asking_for_an_average_that_nobody_keeps_is_refused(job, worker, tmp_path):
    worker.dense("tower", 1)
    with pytest.raises(ValueError, match="average must be"):
        worker.dense("other", 1, average=1)
    for ask in (
        lambda: paceline.observe(job).snapshot().read({"tower": None}, averaged=True),
        lambda: paceline.follow(job, averaged=True),
        lambda: paceline.export(tmp_path / "model", job, averaged=True),
    ):
        with pytest.raises(ValueError, match="keeps a moving average"):
            ask()
    paceline.export(tmp_path / "model", job)
    again = [
        sys.executable,
        "-m",
        "paceline",
        "export",
        tmp_path / "again",
        "--averaged",
        "--from",
        tmp_path / "model",
    ]
    assert "needs a job" in subprocess.run(again, capture_output=True, text=True).stderr


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows, self.norm = nn.Embedding(30, 4), nn.BatchNorm1d(4)
        self.early, self.top = nn.Linear(4, 4), nn.Linear(4, 1)

    def forward(self, ids):
        return self.top(self.early(self.norm(self.rows(ids)).tanh()))


def train(model, optimizer, after_step=lambda: None):
    batches = torch.randint(30, (12, 6), generator=torch.Generator().manual_seed(0))
    for number, ids in enumerate(loop(optimizer, list(batches))):
        model.early.requires_grad_(number < 6)
        optimizer.zero_grad()
        model(ids).square().mean().backward()
        optimizer.step()
        after_step()


def test_a_paused_model_has_pytorchs_average_and_then_its_weights_again(job, worker, tmp_path):
    torch.manual_seed(0)
    theirs, ids = Net(), torch.arange(30)
    ours = pt.convert(copy.deepcopy(theirs))
    by_hand, expected = AveragedModel(theirs, multi_avg_fn=get_ema_multi_avg_fn(DECAY)), []
    by_hand.update_parameters(theirs)

    def note():
        by_hand.update_parameters(theirs)
        expected.append(copy.deepcopy((by_hand.module.state_dict(), theirs.state_dict())))

    def compare():
        average, weights = expected.pop(0)
        with optimizer.paused(averaged=True):
            assert_close(ours.state_dict(), average)
        assert_close(ours.state_dict(), weights)

    train(theirs, torch.optim.Adagrad(theirs.parameters(), 0.1, eps=1e-3), note)
    inner = torch.optim.Adagrad(ours.parameters(), 0.1, eps=1e-3)
    optimizer = pt.Optimizer(inner, ours, worker, average=DECAY)
    train(ours, optimizer, compare)
    with optimizer.paused(averaged=True):
        assert_close(ours.eval()(ids), by_hand.eval()(ids))
    assert_close(ours(ids), theirs.eval()(ids))

    served, loaded = pt.convert(Net()).eval(), Net().eval()
    with pt.follow(served, job, averaged=True):
        assert_close(served(ids), by_hand(ids))
    paceline.export(tmp_path / "model", job, averaged=True)
    pt.load(loaded, tmp_path / "model")
    assert_close(loaded(ids), by_hand(ids))


def test_the_average_reaches_the_jobs_weights_only_if_it_is_loaded_after_the_block(job, worker):
    model = pt.convert(Net())
    optimizer = pt.Optimizer(sgd(model), model, worker, average=DECAY, run="day", resume=False)
    train(model, optimizer)
    weights = copy.deepcopy(model.state_dict())

    def in_job():
        pt.attach(other := Net(), job)
        return other.state_dict()

    with optimizer.paused():
        with pytest.raises(KeyError), optimizer.paused(averaged=True):
            model.state_dict()["absent"]
        assert_close(model.state_dict(), weights)
    with optimizer.paused(averaged=True):
        average = copy.deepcopy(model.state_dict())
        model.load_state_dict(Net().state_dict())
        model.load_state_dict(average)
    assert_close(model.state_dict(), weights)
    assert_close(in_job(), weights)
    with optimizer.editing("the average"):
        model.load_state_dict(average)
    assert_close(in_job(), average)
