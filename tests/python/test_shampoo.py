"""Shampoo on the servers, against pt.Shampoo in one process and through what a job survives."""

import numpy as np
import pytest
import torch
from torch import nn
from torch_support import Table, assert_alike, in_threads, lockstep_job, lone_worker, loop  # noqa: F401

import paceline
import paceline.torch as pt

SHAPES = {"wide": (150, 280), "small": (5, 3), "row": (1, 140), "bias": (9,), "cube": (2, 3, 4)}
OPTIONS = {"lr": 0.01, "raw": 0.1, "weight_decay": 0.01}


def declare(worker, shapes=SHAPES, rule=paceline.Shampoo):
    for name, shape in shapes.items():
        values = np.arange(np.prod(shape), dtype=np.float32) % 7 / 7
        optimizer = rule(**OPTIONS)
        worker.dense(name, values.size, shape=shape, optimizer=optimizer, values=values)


def gradients(clock):
    random = np.random.default_rng(clock)
    return {
        name: random.standard_normal(shape, np.float32) / np.float32(1 + np.arange(shape[-1]) % 5)
        for name, shape in SHAPES.items()
    }


def train(worker, clocks):
    for clock in clocks:
        worker.begin().push({name: it.ravel() for name, it in gradients(clock).items()}).wait(60)


def weights(source):
    read = source.read(dict.fromkeys(SHAPES))
    return {name: np.array(read[name]) for name in SHAPES}


def assert_same(actual, expected):
    for name, values in expected.items():
        np.testing.assert_array_equal(actual[name], values, name)


@pytest.mark.parametrize(
    ("rule", "twin"), [(paceline.Shampoo, pt.Shampoo), (paceline.KLShampoo, pt.KLShampoo)]
)
def test_lockstep_gives_the_weights_of_one_process(up, rule, twin):
    cluster = up(mode="lockstep", shards=3)
    with cluster.connect("worker") as worker:
        declare(worker, rule=rule)
        assert worker.tables()["wide"].optimizer == rule(**OPTIONS)
        start = weights(paceline.observe(cluster.job))
        train(worker, range(45))
    ours = weights(paceline.observe(cluster.job))
    theirs = {name: nn.Parameter(torch.tensor(start[name]).view(SHAPES[name])) for name in SHAPES}
    optimizer = twin(theirs.values(), **OPTIONS)
    for clock in range(45):
        for name, gradient in gradients(clock).items():
            theirs[name].grad = torch.tensor(gradient)
        optimizer.step()
    for name, weight in theirs.items():
        expected = weight.detach().numpy().ravel()
        error = np.linalg.norm(ours[name] - expected) / np.linalg.norm(expected - start[name])
        assert error < 1e-3, name


def test_the_bits_survive_failovers_a_rollback_and_another_shard_count(up, tmp_path):
    with (
        paceline.local_cluster(1, replicas=1, mode="lockstep") as job,
        paceline.connect(job) as worker,
    ):
        declare(worker)
        train(worker, range(35))
        expected = weights(paceline.observe(job))

    cluster = up(mode="lockstep", shards=2, spares=1)
    with cluster.connect("worker") as worker:
        declare(worker)
        train(worker, range(10))
        cluster.run("move", "shard0-c")  # The majority will need the spare that it rebuilds.
        train(worker, range(10, 14))
        cluster.kill_primary()  # While roots are being found.
        train(worker, range(14, 29))
        paceline.checkpoint(tmp_path / "series", cluster.job, keep=2)
        train(worker, range(29, 31))
        paceline.checkpoint(tmp_path / "series", cluster.job, keep=2)  # New roots are not yet due.
        train(worker, range(100, 112))
    paceline.restore(tmp_path / "series", cluster.job, replace=True)
    with cluster.connect("later") as worker:
        train(worker, range(31, 35))
    assert_same(weights(paceline.observe(cluster.job)), expected)
    cluster.run("down")
    up()
    assert_same(weights(paceline.observe(cluster.job)), expected)

    with paceline.local_cluster(5, replicas=1, mode="lockstep") as job:
        paceline.restore(tmp_path / "series", job)
        with paceline.connect(job) as worker:
            declare(worker, dict(reversed(SHAPES.items())))
            train(worker, range(31, 35))
        assert_same(weights(paceline.observe(job)), expected)


def test_exports_followers_and_snapshots_have_the_matrix_in_its_own_order(job, worker, tmp_path):
    declare(worker)
    train(worker, range(5))
    observer = paceline.observe(job)
    paceline.export(tmp_path / "first", job)
    with paceline.follow(job, timeout=60) as follower, observer.snapshot() as snapshot:
        first = weights(observer)
        train(worker, range(5, 7))
        last = weights(observer)
        assert_same(weights(snapshot), first)
        assert_same(weights(follower.wait(60)), last)
    paceline.export(tmp_path / "last", job, since=tmp_path / "first")
    assert_same(weights(paceline.load_export(tmp_path / "first")), first)
    assert_same(weights(paceline.load_export(tmp_path / "first", tmp_path / "last")), last)
    assert first["wide"].tobytes() in (tmp_path / "first").read_bytes()
    assert paceline.export(tmp_path / "none", job, since=tmp_path / "last")["weights"] == 0


class Tower(nn.Module):
    def __init__(self, rows):
        super().__init__()
        torch.manual_seed(0)
        self.rows, self.scale = rows, nn.Parameter(torch.ones(()))
        self.layers = nn.Sequential(nn.Linear(12, 20), nn.Tanh(), nn.Linear(20, 6))

    def forward(self, x):
        return self.layers(x + self.rows(torch.arange(len(x)))) * self.scale


def test_a_wrapped_optimizer_follows_its_schedule_as_in_one_process(worker):
    def script(model, optimizer):
        schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.01, total_steps=36)
        random = torch.Generator().manual_seed(0)
        is_ours = isinstance(optimizer, pt.Optimizer)
        for _ in optimizer.steps(range(35), scheduler=schedule) if is_ours else range(35):
            x, y = torch.randn(64, 18, generator=random).split([12, 6], dim=1)
            optimizer.zero_grad()
            (model(x) - y).square().sum().backward()
            optimizer.step()
            schedule.step()

    def make(model):
        rest = [it for it in model.parameters() if it is not model.rows.weight]
        groups = [{"params": rest}, {"params": [model.rows.weight], "block": 1}]
        return pt.Shampoo(groups, 0.01, block=8, eps=1e-12, raw=0.05)

    assert_alike(worker, Tower(nn.Embedding(64, 12)), script, make, sparse_updates=True)


def test_a_collection_keeps_its_own_optimizer_or_gets_adam(worker):
    own = paceline.Adagrad(0.2)
    model = nn.ModuleDict(
        {
            "a": pt.EmbeddingCollection({"own": 4}, optimizer=own),
            "b": pt.EmbeddingCollection({"shared": 4}),
        }
    )
    pt.Optimizer(pt.Shampoo(model.parameters(), 0.01, raw=0.1), model, worker)
    tables = worker.tables()
    assert tables["own"].optimizer == own
    assert tables["shared"].optimizer == paceline.Adam(0.01, (0.9, 0.99), raw=0.1)


def test_a_fleet_fits_a_badly_scaled_problem_through_every_mode(up):
    cluster, size = up(mode=3, shards=3), 160
    random = np.random.default_rng(0)
    truth = random.standard_normal((size, size), np.float32) / 10
    mixing = random.standard_normal((size, size), np.float32) / np.arange(1, size + 1)[:, None]
    mixing = mixing.astype(np.float32)
    rules = {"adam": paceline.Adam(0.01, (0.9, 0.99)), "shampoo": paceline.Shampoo(0.01)}

    def work(number):
        draw = np.random.default_rng(number)
        with cluster.connect(f"w{number}", host_group="host" if number < 2 else "off") as worker:
            for name, rule in rules.items():
                worker.dense(name, size * size, shape=(size, size), optimizer=rule)
            for count in range(120):
                if number == 0 and count in (30, 60, 90):
                    paceline.set_mode({30: "lockstep", 60: "async", 90: 2}[count], cluster.job)
                step = worker.begin()
                read = step.read(dict.fromkeys(rules), preview=True)
                x = draw.standard_normal((256, size), np.float32) @ mixing
                errors = {name: x @ (read[name].reshape(size, size) - truth) for name in rules}
                step.push(
                    {name: (x.T @ it).ravel() for name, it in errors.items()},
                    lr_scale=1 - count / 120,
                )

    in_threads(*(lambda number=number: work(number) for number in range(3)))
    losses = {
        name: np.square(mixing @ (cluster.observe(name).reshape(size, size) - truth)).sum()
        for name in rules
    }
    print(losses, np.square(mixing @ truth).sum())
    assert losses["shampoo"] < losses["adam"] < np.square(mixing @ truth).sum() / 10


def test_what_shampoo_cannot_train_is_refused(worker):
    with pytest.raises(paceline.InvalidArgument, match="dense table with a shape"):
        worker.dense("flat", 6, optimizer=paceline.Shampoo())
    with pytest.raises(paceline.InvalidArgument, match="dense table with a shape"):
        worker.sparse("rows", 6, optimizer=paceline.Shampoo())
    for block in (0, 2.5, 513):
        with pytest.raises(paceline.InvalidArgument, match="whole number from 1 to 512"):
            worker.dense("t", 6, shape=(2, 3), optimizer=paceline.Shampoo(block=block))
    worker.dense("t", 6, shape=(2, 3), optimizer=paceline.Shampoo())
    with pytest.raises(paceline.InvalidArgument, match=r"block=128.*block=64"):
        worker.dense("t", 6, shape=(2, 3), optimizer=paceline.Shampoo(block=64))
