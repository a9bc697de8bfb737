"""A table gets another optimizer, and keeps its weights."""

import numpy as np
import pytest
import torch
from numpy.testing import assert_allclose, assert_array_equal
from torch_support import lockstep_job, lone_worker  # noqa: F401

import paceline

KEYS = np.arange(4)


class Pair:
    """A sparse and a dense table, beside the same weights in PyTorch."""

    def __init__(self, worker):
        self.worker, self.random = worker, np.random.default_rng(0)
        self.weights = torch.zeros(4, 3, requires_grad=True)

    def declare(self, optimizer, **options):
        self.worker.sparse("rows", 3, optimizer=optimizer, **options)
        self.worker.dense("tower", 12, optimizer=optimizer, **options)

    def train(self, theirs):
        for _ in range(3):
            gradient = self.random.normal(size=(4, 3)).astype(np.float32)
            self.worker.begin().push({"rows": (KEYS, gradient), "tower": gradient}).wait(60)
            self.weights.grad = torch.from_numpy(gradient)
            theirs.step()
        read = paceline.observe(self.worker.job).read({"rows": KEYS, "tower": None})
        for name in ("rows", "tower"):
            assert_allclose(read[name].ravel(), self.weights.detach().ravel(), atol=1e-5)


def test_an_operator_changes_an_option_or_the_formula_as_pytorch_would(job, worker):
    pair = Pair(worker)
    pair.declare(paceline.Adam(0.1))
    pair.train(adam := torch.optim.Adam([pair.weights], 0.1))
    for name in ("rows", "tower"):
        paceline.set_table(name, job, beta2=0.5)
    adam.param_groups[0]["betas"] = 0.9, 0.5
    pair.train(adam)
    with pytest.raises(ValueError, match="replace_optimizer"):
        pair.declare(paceline.Adam(0.1))

    with pytest.raises(ValueError, match="reset_state=True"):
        paceline.set_table("rows", job, optimizer=paceline.Adagrad(0.3))
    for name in ("rows", "tower"):
        paceline.set_table(name, job, optimizer=paceline.Adagrad(0.3), reset_state=True)
    pair.declare(paceline.Adagrad(0.3))
    pair.train(torch.optim.Adagrad([pair.weights], 0.3))


def test_a_declaration_replaces_it_once_however_often_it_is_repeated(worker):
    pair = Pair(worker)
    pair.declare(paceline.Adagrad(0.1), replace_optimizer="reset_state")
    pair.train(torch.optim.Adagrad([pair.weights], 0.1))
    with pytest.raises(ValueError, match="cannot use the old one's state"):
        pair.declare(paceline.Adam(0.2), replace_optimizer="keep_state")
    adam = torch.optim.Adam([pair.weights], 0.2)
    for _ in range(2):
        pair.declare(paceline.Adam(0.2), replace_optimizer="reset_state")
        pair.train(adam)


def test_a_series_and_a_rollback_have_the_optimizer_of_their_time(job, worker, tmp_path):
    worker.sparse("rows", 3, optimizer=paceline.Adagrad(0.1))

    def train():
        with paceline.connect(job) as trainer:
            trainer.begin().push({"rows": (KEYS, np.ones((4, 3)))}).wait(60)
        return paceline.observe(job).read({"rows": KEYS})["rows"]

    worker.close()
    after = []
    for optimizer in (paceline.Adam(0.1), paceline.RowWiseAdagrad(0.1), None):
        train()
        paceline.checkpoint(tmp_path / "series", job, keep=3)
        after.append(train())
        if optimizer:
            paceline.set_table("rows", job, optimizer=optimizer, reset_state=True)
    for saved, expected in zip(sorted(tmp_path.glob("series/checkpoint-*")), after, strict=True):
        paceline.restore(saved, job, replace=True)
        assert_array_equal(train(), expected)


def test_what_would_lose_the_weights_or_their_meaning_is_refused(job, worker):
    worker.sparse("counts", 1)
    worker.dense("tower", 4, shape=(2, 2), optimizer=paceline.Adam())
    before = worker.tables()
    for name, options, cause in [
        ("counts", {"optimizer": paceline.SGD()}, "takes pushes as gradients"),
        ("tower", {"optimizer": paceline.FTRL()}, "would be lost"),
        ("tower", {"optimizer": paceline.Shampoo()}, "dealt to the shards anew"),
        ("tower", {"beta2": 1}, "below 1"),
        ("tower", {"l1": 1}, "Adam has no option 'l1'"),
        ("tower", {"lr": 1}, "paceline lr"),
    ]:
        with pytest.raises(ValueError, match=cause):
            paceline.set_table(name, job, reset_state=True, **options)
    assert worker.tables() == before


def test_state_that_finds_no_room_is_refused(up):
    cluster = up(shards=1, replicas=1, spares=0, durability="memory")
    cluster.run("down")
    file = cluster.job / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 64"))
    cluster.run("up")
    with cluster.connect("worker") as worker:
        worker.sparse("rows", 250, optimizer=paceline.SGD())
        for ids in np.arange(16_000).reshape(8, -1):
            worker.begin().push({"rows": (ids, np.ones((2000, 250)))}).wait(60)
        larger = paceline.Adam(amsgrad=True)
        with pytest.raises(ValueError, match="the new optimizer for table 'rows' needs"):
            paceline.set_table("rows", cluster.job, optimizer=larger)
        with pytest.raises(ValueError, match="the new optimizer for table 'rows' needs"):
            worker.sparse("rows", 250, optimizer=larger, replace_optimizer="reset_state")


def move(worker, table="items"):
    """By a gradient of 1."""
    with paceline.observe(worker.job) as observer:
        before = observer.read({table: [1]})[table].item()
        worker.begin().push({table: ([1], [[-1.0]])}, examples=1).wait(60)
        return observer.read({table: [1]})[table].item() - before


def test_a_restart_undoes_no_change_by_an_operator(job, worker):
    def declare(**options):
        optimizer = paceline.Adagrad(1, **options)
        worker.sparse("items", 1, optimizer=optimizer, replace_optimizer="reset_state")

    worker.sparse("items", 1, optimizer=paceline.SGD(1))
    declare()
    assert move(worker) == 1
    for own, operators in ({}, 1e-8), ({"eps": 1e-8}, 1e-9):
        declare(**own)
        paceline.set_table("items", job, eps=operators)
        with pytest.raises(ValueError, match="`paceline table set` has changed its optimizer"):
            declare(**own)
    assert move(worker) == pytest.approx(2**-0.5)


def test_a_script_from_before_an_operators_clip_is_refused_once_another_has_named_it(job, worker):
    def declare(clip):
        optimizer = paceline.Adagrad(1, clip=clip)
        worker.sparse("items", 1, optimizer=optimizer, replace_optimizer="reset_state")
        return move(worker)

    assert declare(0) == 1
    paceline.set_table("items", job, clip=5)
    assert [declare(it) for it in (0, 5)] == pytest.approx([2**-0.5, 3**-0.5])
    with pytest.raises(ValueError, match="cannot tell a restart from a change"):
        declare(0)
    worker.sparse("items", 1, optimizer=paceline.Adagrad(1))
    assert declare(5) == pytest.approx(0.5)
    assert worker.tables()["items"].optimizer.clip == 5
    paceline.set_table("items", job, clip=0)
    assert declare(0) == pytest.approx(5**-0.5)


def test_a_script_changes_its_own_clip_and_leaves_an_operators(job, worker):
    def declare(how="keep_state", **options):
        worker.sparse("items", 1, optimizer=paceline.SGD(1, **options), replace_optimizer=how)
        return move(worker)

    assert [declare(), declare(clip=0.25), declare(), declare(clip=0.25)] == [1, 0.25, 1, 0.25]
    with pytest.raises(ValueError, match="give replace_optimizer"):
        declare(None)
    paceline.set_table("items", job, clip=0.5)
    assert [declare(clip=0.25), declare(clip=0.25, age_aware=False)] == [0.5, 0.5]


def test_an_optimizer_that_is_named_brings_its_rate_whatever_was_set(up):
    cluster = up(shards=1, replicas=1, mode="lockstep", patient=True)
    with cluster.connect("worker") as worker:
        worker.sparse("items", 1, optimizer=paceline.SGD(0.25))
        cluster.run("lr", "2")
        assert [move(worker) for _ in range(3)][-1] == 2
        assert "lr=2" in cluster.run("table", "list")
        paceline.set_table("items", cluster.job, optimizer=paceline.SGD(0.25))
        assert move(worker) == 0.25
        assert "lr=0.25" in cluster.run("table", "list")


@pytest.mark.parametrize("lr", [0.005, 0.5])
def test_a_new_rate_moves_no_weight_under_ftrl(job, worker, lr):
    def after(gradient):
        worker.begin().push({"rows": (KEYS, gradient.reshape(4, 3)), "tower": gradient}).wait(60)
        read = paceline.observe(job).read({"rows": KEYS, "tower": None})
        return np.concatenate([read["rows"].ravel(), read["tower"]])

    Pair(worker).declare(paceline.FTRL(0.05, l1=1, l2=2))
    before = after(np.linspace(-4, 4, 12))
    assert 0 < np.count_nonzero(before) < len(before)
    faster = paceline.FTRL(lr, l1=1, l2=2)
    paceline.set_table("rows", job, optimizer=faster)
    worker.dense("tower", 12, optimizer=faster, replace_optimizer="keep_state")
    assert_allclose(after(np.full(12, 1e-9)), before, atol=1e-6)
