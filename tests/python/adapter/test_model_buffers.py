"""The job keeps every entry of a state_dict() exactly, or refuses the change that it would lose."""

import copy
from functools import partial

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from tables_support import EDITS, IDS, editing, in_threads, loop, sgd, tower, train
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt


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
        self.register_buffer("flags", torch.rand(3) < 0.5)
        self.register_buffer("turn", torch.rand(2, dtype=torch.complex128))
        self.register_buffer("narrow", torch.rand(2, dtype=torch.bfloat16))
        self.notes = {"calls": 0, "drawn": np.float64(torch.rand(()))}

    def get_extra_state(self):
        return self.notes

    def set_extra_state(self, state):
        self.notes = state

    def forward(self, ids):
        hashed = (torch.cat([ids, self.queue]) * self.multiplier + self.salt) % 101
        return self.top(self.rows(hashed))

    def remember(self, ids):
        self.queue = torch.cat([self.queue[len(ids) :], ids])
        self.counts[ids] += 2**40
        self.average.lerp_(ids[:2].float(), 0.1)
        self.history.resize_(len(self.history) + len(ids))[-len(ids) :] = ids
        self.flags ^= True
        self.turn *= 1j
        self.notes["calls"] += 1


def others(model):
    return {
        name: copy.deepcopy(value)
        for name, value in model.state_dict().items()
        if not name.startswith(("rows", "top"))
    }


def assert_exact(actual, expected):
    assert_close(others(actual), others(expected), rtol=0, atol=0, equal_nan=True)


def run(model, optimizer, batches):
    for ids in loop(optimizer, batches):
        optimizer.zero_grad()
        model(ids).square().mean().backward()
        optimizer.step()
    with editing(optimizer, f"remember {batches[0].tolist()}"):
        model.remember(batches[-1])


def wrap(worker, model=None, **options):
    model = pt.convert(Stateful() if model is None else model)
    return model, pt.Optimizer(sgd(model), model, worker, **options)


def batches(seed, count=3):
    return list(torch.randint(50, (count, 4), generator=torch.Generator().manual_seed(seed)))


def test_every_entry_is_in_the_job_its_checkpoints_exports_and_followers(worker, tmp_path):
    plain = Stateful()
    model, optimizer = wrap(worker, copy.deepcopy(plain), **EDITS)
    follower = pt.follow(followed := Stateful(), worker.job)
    run(model, optimizer, batches(0))
    run(plain, sgd(plain), batches(0))
    paceline.export(tmp_path / "export", worker.job)
    paceline.checkpoint(tmp_path / "checkpoint", worker.job)
    pt.load(loaded := Stateful(), tmp_path / "export")
    tensors, expected = load_file(tmp_path / "export"), others(plain)
    del expected["_extra_state"], expected["turn"]  # The format has neither.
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
            run(*wrap(other, run="later"), batches(1))
        pt.attach(attached, job)
        assert_close(attached.state_dict(), plain.state_dict(), equal_nan=True)


@pytest.mark.parametrize("first_step", [0, 8, 9])
@pytest.mark.parametrize("before", [True, False])
def test_a_parameter_that_something_else_moves_is_refused(worker, before, first_step):
    model = pt.convert(tower().append(nn.Linear(1, 1)))
    optimizer = pt.Optimizer(sgd(nn.ModuleList([model[0], model[2]])), model, worker)

    def run():
        for index in optimizer.steps(range(10)):
            optimizer.zero_grad()
            model(IDS).sum().backward()
            if not before:
                optimizer.step()
            model[1].weight.data += index >= first_step
            if before:
                optimizer.step()

    with pytest.raises(ValueError, match=r"changed \['1.weight'\].*editing"):
        run()
    optimizer.refresh()


@pytest.mark.parametrize(
    "change",
    [
        lambda model: model.register_buffer("late", torch.ones(1)),
        lambda model: model.__setitem__(1, nn.Linear(2, 1)),
        lambda model: model.append(nn.BatchNorm1d(1)),
    ],
)
def test_state_that_comes_after_the_optimizer_is_refused(worker, change):
    model, optimizer = wrap(worker, tower())
    train(model, optimizer)
    change(model)
    with pytest.raises(ValueError, match="added, removed or replaced"):
        train(model, optimizer)
    with pytest.raises(ValueError, match="added, removed or replaced"):
        worker.close()
    pt.attach(model, worker.job, strict=False)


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


def test_a_load_in_an_edit_overwrites_entries(worker):
    model, optimizer = wrap(worker, **EDITS)
    run(model, optimizer, batches(0))
    with optimizer.editing("load"):
        model.history = torch.zeros(0, dtype=torch.int32)
        model.load_state_dict((plain := Stateful()).state_dict())
        model.counts.data[5] = plain.counts[5] = 7
    pt.attach(attached := Stateful(), worker.job)
    assert_exact(attached, plain)


def test_a_change_to_any_entry_outside_an_edit_is_refused_and_can_be_dropped(worker, tmp_path):
    model, optimizer = wrap(worker)
    expected = copy.deepcopy(model)
    changes = {
        "multiplier": lambda: model.multiplier.add_(1),
        "salt": lambda: model.salt.data.add_(1),
        "fine": lambda: model.fine.numpy().__setitem__(0, np.nextafter(model.fine[0].item(), 2)),
        "history": lambda: setattr(model, "history", torch.ones(2, dtype=torch.int32)),
        "_extra_state": lambda: model.notes.update(calls=1),
    }
    for name, change in changes.items():
        with pytest.raises(ValueError, match=f"{name}.*buffers=.*persistent=False"):  # noqa: PT012
            for _ in optimizer.steps([0]):
                model(IDS).sum().backward()
                change()
                optimizer.step()
        with pytest.raises(ValueError, match=name):
            paceline.export(tmp_path / "export", worker.job)
        optimizer.refresh()
        assert_exact(model, expected)
    model.half()  # A cast is no change.
    paceline.export(tmp_path / "export", worker.job)


def test_statistics_that_are_computed_anew_need_an_edit(worker, tmp_path):
    model, optimizer = wrap(worker, tower().append(nn.BatchNorm1d(1)), **EDITS)
    torch.optim.swa_utils.update_bn([IDS], model)
    with pytest.raises(ValueError, match="running_mean"):
        paceline.export(tmp_path / "export", worker.job)
    expected = model.state_dict()
    optimizer.refresh()
    with optimizer.editing("statistics"):
        torch.optim.swa_utils.update_bn([IDS], model)
    pt.attach(model, worker.job)
    assert_close(model.state_dict(), expected)


class Counting(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.register_buffer("seen", torch.tensor([0, 5]))
        self.register_buffer("level", torch.zeros(1))
        self.register_buffer("own", torch.zeros(1), persistent=False)

    def forward(self, values):
        self.seen += len(values)
        self.level = 0.5 * self.level + values.mean()
        self.own += values.sum()
        return super().forward(values)


MERGES = {"seen": "sum", "level": "mean"}


def count(model, optimizer, values, steps=2):
    for _ in optimizer.steps(range(steps), resumes_itself=True):
        optimizer.backward(model(values).mean(), len(values))
        optimizer.step()


def test_the_job_keeps_the_sum_or_the_mean_of_the_workers_buffers(up):
    cluster = up(
        replicas=1, spares=0, durability="memory", min_workers=2, mode="lockstep", patient=True
    )

    def work(rank, values):
        with cluster.connect(str(rank)) as worker:
            model, optimizer = wrap(worker, Counting(), buffers=MERGES, rank=rank, workers=2)
            count(model, optimizer, values)
            return model.seen.tolist(), model.level.item(), model.own.item()

    seen = in_threads(lambda: work(0, torch.ones(3, 1)), lambda: work(1, torch.full((1, 1), 5.0)))
    assert seen == [([8, 13], 3, 6), ([8, 13], 3, 10)]
    with pt.attach(served := Counting(), cluster.job).snapshot():
        assert (served.seen.tolist(), served.level.item()) == ([8, 13], 3)


@pytest.mark.parametrize("name", MERGES)
def test_a_buffer_that_changes_after_step_is_refused(worker, name):
    model, optimizer = wrap(worker, Counting(), buffers=MERGES)
    with pytest.raises(ValueError, match=rf"{name}.*before step\(\)"):  # noqa: PT012
        for _ in optimizer.steps(range(2)):
            model(torch.ones(1, 1)).sum().backward()
            optimizer.step()
            model.seen.add_(1) if name == "seen" else setattr(model, name, torch.full((1,), 9.0))
    optimizer.refresh()
    assert (model.seen.tolist(), model.level.item()) == ([1, 6], 1)


def test_a_buffer_keeps_its_values_as_it_enters_buffers_and_must_stay_there(job, tmp_path):
    with paceline.connect(job) as worker:
        model, optimizer = wrap(worker, Counting(), run="first")
        with optimizer.editing("ten"):
            model.seen += 10
    with paceline.connect(job) as worker:
        count(*wrap(worker, Counting(), buffers=MERGES, run="second"), torch.ones(1, 1))
    with paceline.connect(job) as worker, pytest.raises(ValueError, match="buffers= again"):
        wrap(worker, Counting(), run="third")
    paceline.export(tmp_path / "export", job)
    pt.load(loaded := Counting(), tmp_path / "export")
    assert loaded.seen.tolist() == load_file(tmp_path / "export")["seen"].tolist() == [12, 17]


def test_a_sum_of_whole_numbers_is_never_rounded(worker):
    model = Counting()
    model.seen[0] = 2**23 - 2
    model, optimizer = wrap(worker, model, buffers=MERGES)
    with pytest.raises(ValueError, match="would be rounded"):
        count(model, optimizer, torch.ones(1, 1), steps=4)
    assert model.seen.tolist() == [2**23 - 1, 6]


@pytest.mark.parametrize(
    ("first", "sizes", "last"),
    [(2**23 - 4, [2, 3], 2**23 + 1), (1, [2**23 - 8] * 3, 1)],
    ids=["at the limit", "in one leap"],
)
def test_workers_together_cannot_round_a_sum(up, tmp_path, first, sizes, last):
    cluster = up(replicas=1, spares=0, durability="memory", min_workers=len(sizes), mode="lockstep")
    cluster.run("set", "idle_timeout=60", "silent_timeout=60", "stuck_timeout=60")

    def work(rank):
        with cluster.connect(str(rank)) as worker:
            model = Counting()
            model.seen[0] = first
            model, optimizer = wrap(worker, model, buffers=MERGES, rank=rank, workers=len(sizes))
            with pytest.raises(ValueError, match=r"would be rounded.*float32"):
                count(model, optimizer, torch.ones(sizes[rank], 1))

    in_threads(*(partial(work, rank) for rank in range(len(sizes))))
    paceline.export(tmp_path / "export", cluster.job)
    assert load_file(tmp_path / "export")["seen"][0].item() == last


def test_no_edit_and_no_entry_into_buffers_rounds_a_count(worker):
    model, optimizer = wrap(worker, Counting(), **EDITS)
    with optimizer.editing("large"):
        model.seen[0] = 2**24 + 1
    with pytest.raises(ValueError, match="would be rounded"):
        wrap(worker, Counting(), buffers=MERGES, **EDITS)
    with optimizer.editing("small"):
        model.seen[0] = 1
    model, optimizer = wrap(worker, Counting(), buffers=MERGES, **EDITS)
    with pytest.raises(ValueError, match="would be rounded"), optimizer.editing("large again"):
        model.seen[0] = 2**24 + 1
    optimizer.refresh()
    assert model.seen.tolist() == [1, 5]


@pytest.mark.parametrize(
    ("merges", "error"),
    [
        ({"own": "sum"}, "buffers are"),
        ({"weight": "sum"}, "buffers are"),
        ({"seen": "max"}, "mean"),
    ],
)
def test_what_buffers_cannot_take_is_refused(worker, merges, error):
    with pytest.raises(ValueError, match=error):
        wrap(worker, Counting(), buffers=merges)
    assert not worker.tables()


def test_a_pause_amid_a_step_loses_no_part_of_a_sum(job):
    paceline.set_mode("async", job)
    with paceline.connect(job) as first, paceline.connect(job) as second:
        (model, optimizer), other = (wrap(it, Counting(), buffers=MERGES) for it in (first, second))
        for _ in optimizer.steps(range(2), accumulate=2, resumes_itself=True):
            optimizer.backward(model(torch.ones(1, 1)).sum(), 1)
            with optimizer.paused():
                count(*other, torch.ones(5, 1), steps=int(model.own == 1))
            optimizer.step()
        optimizer.refresh()
        assert model.seen[0] == 2 + 5


def test_a_tensor_that_a_module_puts_in_a_buffers_place_is_never_written_to(worker):
    model, optimizer = wrap(worker, Counting(), buffers=MERGES)
    data = torch.arange(3.0)[:, None]
    for batch in optimizer.steps(data):
        model(batch).sum().backward()
        model.level = batch
        optimizer.skip() if batch == 2 else optimizer.step()
    assert (data.flatten().tolist(), model.level.item()) == ([0, 1, 2], 1)


def test_a_summed_buffer_leaves_out_only_what_is_not_finite(worker):
    (model := nn.Linear(1, 1)).register_buffer("sums", torch.zeros(2))
    inner = torch.optim.SGD(model.parameters(), 1)
    optimizer = pt.Optimizer(inner, model, worker, buffers={"sums": "sum"})
    for value in optimizer.steps([1, torch.nan, 2]):
        model(torch.ones(1)).sum().backward()
        model.sums += torch.tensor([value, 1])
        optimizer.step()
    assert model.sums.tolist() == [3, 3]
