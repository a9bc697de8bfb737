"""The job keeps every entry of a state_dict() exactly, or refuses the change that it would lose."""

import copy

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.testing import assert_close
from torch_support import IDS, in_threads, lockstep_job, lone_worker, sgd, train  # noqa: F401

import paceline
import paceline.torch as pt
from paceline.torch import _author


class Stateful(nn.Module):
    """Hashes with multipliers of its own, and remembers what it has seen."""

    def __init__(self):
        super().__init__()
        self.rows, self.top = nn.Embedding(101, 2), nn.Linear(2, 1)
        self.salt = nn.Parameter(torch.randint(2**60, (1,)), requires_grad=False)
        self.register_buffer("multiplier", torch.randint(2**30, 2**31, ()))
        self.register_buffer("edges", torch.tensor([-torch.inf, torch.nan, torch.rand(())]))
        self.register_buffer("fine", torch.rand(2, dtype=torch.float64))
        self.register_buffer("queue", torch.zeros(8, dtype=torch.int64))
        self.register_buffer("counts", torch.zeros(2**16, dtype=torch.int64))
        self.register_buffer("average", torch.zeros(2))
        self.register_buffer("history", torch.zeros(0, dtype=torch.int32))
        self.notes = {"calls": 0, "drawn": np.float64(torch.rand(()))}

    def get_extra_state(self):
        return self.notes

    def set_extra_state(self, state):
        self.notes = state

    def forward(self, ids):
        hashed = (torch.cat([ids, self.queue]) * self.multiplier + self.salt) % 101
        rows = self.rows(hashed)
        if self.training:
            self.queue = torch.cat([self.queue[len(ids) :], ids])
            self.counts[ids] += 2**40
            self.average.lerp_(ids[:2].float(), 0.1)
            self.history.resize_(len(self.history) + len(ids))[-len(ids) :] = ids
            self.notes["calls"] += 1
        return self.top(rows)


def others(model):
    return {
        name: copy.deepcopy(value)
        for name, value in model.state_dict().items()
        if not name.startswith(("rows", "top"))
    }


def assert_exact(actual, expected):
    assert_close(others(actual), others(expected), rtol=0, atol=0, equal_nan=True)


def run(model, optimizer, batches):
    for ids in optimizer.steps(batches) if isinstance(optimizer, pt.Optimizer) else batches:
        optimizer.zero_grad()
        model(ids).square().mean().backward()
        optimizer.step()


def wrap(worker, model=None, **options):
    model = pt.convert(Stateful() if model is None else model)
    return model, pt.Optimizer(sgd(model), model, worker, **options)


def batches(seed, count=12):
    return list(torch.randint(50, (count, 4), generator=torch.Generator().manual_seed(seed)))


def test_every_entry_is_in_the_job_its_checkpoints_exports_and_followers(worker, tmp_path):
    plain = Stateful()
    model, optimizer = wrap(worker, copy.deepcopy(plain))
    follower = pt.follow(followed := Stateful(), worker.job)
    run(model, optimizer, batches(0))
    run(plain, sgd(plain), batches(0))
    paceline.export(tmp_path / "export", worker.job)
    paceline.checkpoint(tmp_path / "checkpoint", worker.job)
    pt.load(loaded := Stateful(), tmp_path / "export")
    tensors, expected = load_file(tmp_path / "export"), others(plain)
    del expected["_extra_state"]
    assert_close({it: tensors[it] for it in expected}, expected, rtol=0, atol=0, equal_nan=True)
    pt.attach(attached := Stateful(), worker.job)
    with follower:
        follower.refresh()
        for each in model, loaded, attached, followed:
            with follower.snapshot():
                assert_exact(each, plain)
            assert_close(each.eval()(IDS), plain.eval()(IDS))

    run(plain.train(), sgd(plain), batches(1))
    with paceline.local_cluster(replicas=1, spares=0, mode="lockstep") as job:
        paceline.restore(tmp_path / "checkpoint", job)
        with paceline.connect(job) as other:
            run(*wrap(other), batches(1))
        pt.attach(attached, job)
        assert_close(attached.state_dict(), plain.state_dict(), equal_nan=True)


def test_a_rollback_takes_entries_back(worker, tmp_path):
    plain = Stateful()
    model, optimizer = wrap(worker, copy.deepcopy(plain))
    run(model, optimizer, batches(0))
    paceline.checkpoint(tmp_path / "checkpoint", worker.job)
    run(model, optimizer, batches(1))
    paceline.restore(tmp_path / "checkpoint", worker.job, replace=True)
    run(model, optimizer, batches(2))
    run(plain, sgd(plain), batches(0) + batches(2))
    pt.attach(attached := Stateful(), worker.job)
    assert_exact(attached, plain)


def test_loading_and_editing_overwrite_entries(worker):
    model, optimizer = wrap(worker)
    run(model, optimizer, batches(0))
    model.history = torch.zeros(0, dtype=torch.int32)
    model.load_state_dict((plain := Stateful()).state_dict())
    with optimizer.editing():
        model.counts.data[5] = plain.counts[5] = 7
    pt.attach(attached := Stateful(), worker.job)
    assert_exact(attached, plain)


@pytest.mark.parametrize("mode", ["lockstep", 3, "async"])
@pytest.mark.parametrize("ranks", [(0, 1, 2), (None, None, None)])
def test_one_workers_changes_count(up, mode, ranks):
    cluster = up(replicas=1, spares=0, durability="memory", min_workers=3, mode=mode)
    first = Stateful()

    def work(index):
        with cluster.connect(str(index)) as worker:
            model = copy.deepcopy(first)
            run(*wrap(worker, model, rank=ranks[index]), batches(index, 40))

    in_threads(*(lambda index=index: work(index) for index in range(3)))
    pt.attach(attached := Stateful(), cluster.job)
    (author,) = (it for it in range(3) if attached.queue[4:].equal(batches(it, 40)[-1]))
    assert ranks[author] in (0, None)
    if ranks[author] == 0:
        run(first, sgd(first), batches(0, 40))
        assert_exact(attached, first)
    assert len(attached.history) == 4 * attached.notes["calls"]
    assert attached.history[-8:].long().equal(attached.queue)


def test_in_lockstep_every_rank_computes_with_rank_0s_buffers(up):
    cluster = up(replicas=1, spares=0, durability="memory", min_workers=2, mode="lockstep")

    def work(rank):
        seen = []
        with cluster.connect(str(rank)) as worker:
            model, optimizer = wrap(worker, rank=rank)
            model.register_forward_pre_hook(lambda *_: seen.append(model.queue.tolist()))
            run(model, optimizer, batches(rank))
        return seen

    first, second = in_threads(lambda: work(0), lambda: work(1))
    assert first == second
    assert first[-1] == torch.cat(batches(0)[-3:-1]).tolist()


def test_another_rank_takes_over_from_one_that_is_gone(job, monkeypatch):
    monkeypatch.setattr(_author, "_SECONDS_OF_SILENCE", 0)
    for rank in (0, 1):
        with paceline.connect(job) as worker:
            run(*wrap(worker, rank=rank), batches(rank))
    pt.attach(attached := Stateful(), job)
    assert attached.queue.equal(torch.cat(batches(1)[-2:]))


def test_the_changes_of_dropped_steps_are_dropped_too(up):
    cluster = up(replicas=1, spares=0, durability="memory", mode="lockstep")
    plain = Stateful()
    with cluster.connect("lone") as worker:
        model, optimizer = wrap(worker, copy.deepcopy(plain))
        for index, ids in enumerate(optimizer.steps(batches(0))):
            optimizer.zero_grad()
            model(ids).square().mean().backward()
            if index == 1:
                cluster.run("evict", "lone")
            optimizer.step()
    run(plain, sgd(plain), batches(0))
    pt.attach(attached := Stateful(), cluster.job)
    assert_exact(attached, plain)


@pytest.mark.parametrize("end", ["close", "export", "checkpoint"])
def test_changes_after_the_last_loop_are_kept_or_refused(worker, tmp_path, end):
    def finish(path):
        worker.close() if end == "close" else getattr(paceline, end)(tmp_path / path, worker.job)

    model, optimizer = wrap(worker)
    run(model, optimizer, batches(0))
    model.average.fill_(0.3)
    expected = copy.deepcopy(model)
    model.half()  # A cast is no change.
    finish("first")
    pt.attach(attached := Stateful(), worker.job)
    assert attached.fine.equal(expected.fine)
    assert_close(attached.average, expected.average, atol=1e-3, rtol=0)
    model.top.bias.data += 1
    with pytest.raises(ValueError, match=r"top\.bias was changed"):
        finish("second")
    optimizer.refresh()


def tower():
    return nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 2), nn.Linear(2, 1))


@pytest.mark.parametrize("first_step", [0, 9])
@pytest.mark.parametrize("before", [True, False])
def test_a_parameter_that_something_else_moves_is_refused(worker, before, first_step):
    model = pt.convert(tower())
    optimizer = pt.Optimizer(sgd(nn.ModuleList([model[0], model[2]])), model, worker)

    def loop():
        for index in optimizer.steps(range(10)):
            optimizer.zero_grad()
            model(IDS).sum().backward()
            if not before:
                optimizer.step()
            model[1].weight.data += index >= first_step
            if before:
                optimizer.step()

    with pytest.raises(ValueError, match=r"1\.weight was changed.*Optimizer\(\[first, second\]"):
        loop()


@pytest.mark.parametrize(
    "change",
    [
        lambda model: model.register_buffer("late", torch.ones(1)),
        lambda model: model.__setitem__(2, nn.Linear(2, 1)),
        lambda model: model.append(nn.BatchNorm1d(1)),
    ],
)
def test_state_that_comes_after_the_optimizer_is_refused(worker, change):
    model, optimizer = wrap(worker, tower())
    train(model, optimizer)
    change(model)
    with pytest.raises(ValueError, match="added, removed or replaced"):
        train(model, optimizer)


def test_state_that_only_a_hook_saves_is_refused(worker):
    model = tower()
    model.register_state_dict_post_hook(lambda _, state, *rest: state.update(secret=torch.ones(1)))
    with pytest.raises(ValueError, match=r"cannot keep \['secret'\].*get_extra_state"):
        wrap(worker, model)


class Unsafe:
    pass


def test_extra_state_that_would_run_code_is_refused(worker):
    model = Stateful()
    model.notes["object"] = Unsafe()
    with pytest.raises(ValueError, match=r"_extra_state.*add_safe_globals"):
        wrap(worker, model)


@pytest.mark.parametrize("connect", [pt.follow, pt.attach])
def test_autocast_does_not_keep_an_old_tower(worker, connect):
    model, optimizer = wrap(worker, tower())
    reader = connect(served := tower(), worker.job)
    with torch.autocast("cpu"):
        served(IDS)
        in_threads(lambda: (train(model, optimizer), reader.refresh()))
        actual = served(IDS)
    with torch.autocast("cpu"):
        assert_close(actual, model(IDS))


@pytest.mark.parametrize("at", [0, 3])
@pytest.mark.parametrize("fault", ["evict", "rollback"])
def test_a_lost_step_writes_no_entry_though_they_grow_or_have_no_author(up, tmp_path, fault, at):
    cluster = up(replicas=1, spares=0, durability="memory")
    plain, data = Stateful(), list(torch.arange(6 * 40).remainder(50).split(40))
    with cluster.connect("lone") as worker:
        model, optimizer = wrap(worker, copy.deepcopy(plain))
        paceline.checkpoint(tmp_path / "start", cluster.job)
        for index, ids in enumerate(optimizer.steps(data)):
            optimizer.zero_grad()
            model(ids).square().mean().backward()
            if index == at and fault == "evict":
                cluster.run("evict", "lone")
            elif index == at:
                cluster.run("restore", tmp_path / "start", "--replace")
            optimizer.step()
    run(plain, sgd(plain), data)
    pt.attach(attached := Stateful(), cluster.job)
    assert_exact(attached, plain)


def test_a_rollback_after_the_last_step_takes_the_authors_entries_back(worker, tmp_path):
    model, optimizer = wrap(worker)
    run(model, optimizer, batches(0))
    expected = copy.deepcopy(model)
    paceline.checkpoint(tmp_path / "checkpoint", worker.job)
    run(model, optimizer, batches(1, 1))
    paceline.restore(tmp_path / "checkpoint", worker.job, replace=True)
    model.average += 1
    with pytest.raises(paceline.RolledBack):
        paceline.export(tmp_path / "export", worker.job)
    assert_exact(model, expected)


class Counting(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.register_buffer("calls", torch.tensor(0))

    def forward(self, values):
        self.calls += 1
        return super().forward(values)


def test_launches_share_one_record_unless_its_last_author_may_still_push(job):
    def rows():
        with paceline.observe(job).snapshot() as snapshot:
            return len(snapshot.keys("paceline.model"))

    def launch(worker):
        model = Counting()
        optimizer = pt.Optimizer(sgd(model), model, worker, rank=0)
        run(model, optimizer, [torch.rand(2, 1)])
        return model, optimizer

    paceline.set_mode("async", job)
    sizes = []
    for _ in range(3):
        with paceline.connect(job) as worker:
            launch(worker)
        sizes.append(rows())
    assert len(set(sizes)) == 1
    with paceline.connect(job) as first, paceline.connect(job) as second:
        model, optimizer = launch(first)
        for _ in optimizer.steps(range(1)):
            optimizer.zero_grad()
            model(torch.rand(2, 1)).sum().backward()
            launch(second)
            optimizer.step()
    pt.attach(attached := Counting(), job)
    assert attached.calls == 5
