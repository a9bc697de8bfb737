"""A rank that has used another's load before making it too is stopped, and no other rank is.

One thread drives the workers in turn, in async mode, so that the order of events is the test's.
"""

import contextlib
import copy
import io
import threading

import pytest
import torch
from edits_support import Model, Rank
from torch import nn
from torch_support import in_threads

import paceline
import paceline.torch as pt


class DenseRank(Rank):
    """Its model has no table, so nothing is read when it is called."""

    def __init__(self, job, rank):
        self.model, self.worker = pt.convert(Model(), exclude=["rows"]), paceline.connect(job)
        inner = torch.optim.SGD([self.model.rows.weight, self.model.top], 1)
        options = {"reduction": "sum", "age_aware": False, "rank": rank}
        self.optimizer = pt.Optimizer(inner, self.model, self.worker, **options)


@pytest.fixture
def job():
    with paceline.local_cluster(2, replicas=1, spares=0, mode="async", durability="memory") as job:
        yield job


@pytest.fixture(params=[Rank, DenseRank])
def ranks(job, request):
    both = request.param(job, 0), request.param(job, 1)
    for each in both:
        each.train()
    yield both
    for each in both:
        each.worker.close()


def top(job):
    return paceline.observe(job).read({"top": None})["top"][0]


def score(rank):
    with rank.optimizer.paused(), torch.no_grad():
        return -rank.model().item() / 8


def refused():
    return pytest.raises(paceline.InvalidArgument, match="before its own load")


def loop_with_step(rank):
    next(loop := iter(rank.optimizer.steps(range(1))))
    rank.step()
    rank.optimizer.ticket.wait()
    return loop


USES = {
    "call": lambda model: model(),
    "part": lambda model: model.rows(torch.tensor([0])),
    "state_dict": lambda model: torch.save(model.state_dict(), io.BytesIO()),
    "backup": lambda model: copy.deepcopy(model.state_dict()),
    "entry": lambda model: model.state_dict()["top"].clone(),
    "moved": lambda model: model.to("cpu").top.sum(),
    "clone": lambda model: model.top.detach().clone(),
    "deepcopy": copy.deepcopy,
}


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("since", ["loop", "refresh", "pause"])
def test_a_load_after_a_use_of_anothers_is_refused(job, ranks, use, since):
    first, second = ranks
    loop = loop_with_step(second) if since == "loop" else ()
    first.load(2.0)
    list(loop)
    if since == "refresh":
        second.optimizer.refresh()
    with second.optimizer.paused() if since == "pause" else contextlib.nullcontext():
        USES[use](second.model)
        with refused():
            second.load(2.0)
    assert top(job) == second.model.top[0] == 2


def test_a_load_of_other_values_at_the_same_site_is_refused_too(job, ranks):
    def script():
        for value, rank in enumerate(ranks):
            score(rank)
            rank.load(float(value))

    with refused():
        script()
    assert top(job) == 0


@pytest.mark.parametrize("since", ["loop", "refresh", "pause"])
def test_late_loads_with_no_use_before_them_go_ahead(job, ranks, since):
    first, second = ranks
    loop = loop_with_step(second) if since == "loop" else ()
    first.load(2.0)
    first.model.load_state_dict({"frozen": torch.ones(1)}, strict=False)
    list(loop)
    if since == "refresh":
        second.optimizer.refresh()
    with second.optimizer.paused() if since == "pause" else contextlib.nullcontext():
        second.load(2.0)
        assert second.model().item() == -16
    assert top(job) == 2
    assert type(second.model.top) is nn.Parameter


@pytest.mark.parametrize("since", ["loop", "load", "refresh", "pause"])
def test_names_shapes_and_moves_are_no_use(job, ranks, since):
    first, second = ranks
    loop = loop_with_step(second) if since == "loop" else ()
    first.load(2.0)
    list(loop)
    if since == "refresh":
        second.optimizer.refresh()
    with second.optimizer.paused() if since == "pause" else contextlib.nullcontext():
        assert list(second.model.rows.state_dict()) == ["weight"]
        state = second.model.to("cpu").state_dict()
        assert [it.shape for it in state.values()] == [(4,), (1,), (), (4, 1)]
        second.load(2.0)
    assert top(job) == state["top"][0] == 2
    assert type(state["top"]) is torch.Tensor


class RankWithTarget(Rank):
    def __init__(self, job, rank, is_frozen):
        self.model, self.worker = Model(), paceline.connect(job)
        self.target = Model().requires_grad_(not is_frozen)
        both = pt.convert(nn.ModuleDict({"online": self.model, "target": self.target}))
        options = {"reduction": "sum", "age_aware": False, "rank": rank}
        inner = torch.optim.SGD(both.parameters(), 1)
        self.optimizer = pt.Optimizer(inner, both, self.worker, **options)

    def sync(self, share):
        online, target = self.model.state_dict(), self.target.state_dict()
        blend = {key: share * it + (1 - share) * target[key] for key, it in online.items()}
        self.target.load_state_dict(blend)


@pytest.mark.parametrize("is_frozen", [False, True])
@pytest.mark.parametrize("share", [1, 0.5])
def test_a_target_may_be_copied_on_every_rank_but_not_blended(job, share, is_frozen):
    first, second = (RankWithTarget(job, it, is_frozen) for it in range(2))
    with first.worker, second.worker:
        loops = [iter(it.optimizer.steps(range(1))) for it in (first, second)]
        list(map(next, loops))
        with contextlib.nullcontext() if share == 1 else refused():
            for rank in first, second:
                rank.step()
                rank.sync(share)
            assert second.target.top[0] == second.target.rows.weight[0] == 10


@pytest.mark.parametrize("ranks_own", [0, 1])
def test_ranks_that_wait_for_each_other_may_swap_in_every_round(job, ranks, ranks_own):
    for trained in 10, 12, 14:
        assert [score(it) for it in ranks] == [trained] * 2
        backups = [copy.deepcopy(it.model.state_dict()) for it in ranks]
        for index, rank in enumerate(ranks):
            rank.load(2.0 + index * ranks_own)
            score(rank)
        for rank, backup in zip(ranks, backups, strict=True):
            rank.model.load_state_dict(backup)
            score(rank)
        for rank in ranks:
            rank.train()
    assert top(job) == 16


def test_a_load_that_comes_during_the_others_next_loop_is_not_taken_for_the_next(job, ranks):
    first, second = ranks
    first.load(2.0)
    loop = loop_with_step(first)
    second.load(3.0)
    list(loop)
    assert score(first) == 3
    first.load(4.0)
    assert top(job) == 4


def test_others_may_use_a_load_on_one_rank_and_then_all_load(job, ranks):
    ranks[0].model.load_state_dict(Model(2.0).state_dict())
    assert score(ranks[1]) == 2
    for rank in reversed(ranks):
        rank.load(3.0)
    assert top(job) == 3


def test_a_rank_that_has_scored_the_next_of_several_loads_is_refused(ranks):
    first, second = ranks

    def script():
        for rank, value in (first, 2.0), (second, 2.0), (first, 3.0), (second, 3.0):
            score(rank if value == 3 else first)
            rank.load(value)

    with refused():
        script()


def test_a_late_rank_with_a_good_backup_puts_it_back(job, ranks):
    assert [score(it) for it in ranks] == [10, 10]
    backups = [copy.deepcopy(it.model.state_dict()) for it in ranks]
    for rank, backup in zip(ranks, backups, strict=True):
        rank.load(2.0)
        assert score(rank) == 2
        rank.model.load_state_dict(backup)
    assert top(job) == 10


def test_a_late_rank_may_try_several_weights_in_a_pause(job, ranks):
    for rank in ranks:
        with rank.optimizer.paused():
            rank.model.load_state_dict(Model(2.0).state_dict())
            assert rank.model().item() == -16
            rank.load(3.0)
    assert top(job) == 3


def test_ranks_may_load_in_turn_if_they_say_so(job, ranks):
    for rank in ranks:
        value = score(rank) + 1
        with rank.optimizer.editing(repeatable=True):
            rank.load(value)
    assert top(job) == 12


@pytest.mark.parametrize("is_before_step", [False, True])
def test_a_backup_of_anothers_load_in_a_loop_is_refused(ranks, is_before_step):
    first, second = ranks
    loops = [loop_with_step(first)]
    loops += [] if is_before_step else [loop_with_step(second)]
    if is_before_step:
        next(loop := iter(second.optimizer.steps(range(2))))
        second.step()
    first.load(2.0)
    if is_before_step:
        next(loop)
    assert second.model.state_dict()["top"][0] < 4
    with refused():
        second.load(2.0)


def test_a_copy_that_was_made_unseen_is_not_loaded_back(job):
    first, second = DenseRank(job, 0), DenseRank(job, 1)
    with first.worker, second.worker:
        kept = second.model.state_dict()
        loop = loop_with_step(second)
        first.train()
        trained = copy.deepcopy(first.model.state_dict())
        first.load(2.0)
        list(loop)
        backup = copy.deepcopy(kept)
        second.load(2.0)

        def put_back():
            for rank, state in (first, trained), (second, backup):
                rank.model.load_state_dict(state)

        with refused():
            put_back()
    assert top(job) == 10


def test_an_edit_after_a_use_of_anothers_is_refused(job, ranks):
    def clamp(model):
        model.top.clamp_(0, 3)

    ranks[0].edit(clamp)
    score(ranks[1])
    with pytest.raises(paceline.InvalidArgument, match="before its own edit"):
        ranks[1].edit(clamp)


@pytest.fixture
def in_lockstep(monkeypatch):
    """Runs a script on two ranks in an epoch. Gives what each returns, and the job's weight."""
    for name in "_SECONDS_FOR_WRITE", "_SECONDS_WITH_CLOCK":
        monkeypatch.setattr(pt._meeting, name, 60)

    def run(script, epochs=1):
        def work(index, rank):
            with rank.worker:
                return [script(index, rank, it) for it in rank.optimizer.epochs("run", epochs)]

        patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
        with paceline.local_cluster(
            1, replicas=1, mode="lockstep", min_workers=2, **patient
        ) as job:
            both = Rank(job, 0), Rank(job, 1)
            for rank in both:
                rank.worker.barrier("run", 0)
            results = in_threads(*(lambda it=it: work(*it) for it in enumerate(both)))
            return list(results), top(job)

    return run


@pytest.fixture
def held(monkeypatch):
    """Released whenever a write has begun to wait."""
    semaphore, poll = threading.Semaphore(0), pt._meeting.Meeting._poll

    def noting(meeting, place, seconds):
        if 0 < meeting._writes < pt._meeting._NEXT_LOOP:
            semaphore.release()
        return poll(meeting, place, seconds)

    monkeypatch.setattr(pt._meeting.Meeting, "_poll", noting)
    return semaphore


def test_in_an_epoch_a_swap_on_every_rank_waits_for_the_later(in_lockstep, held):
    def script(index, rank, _):
        rank.train()
        assert index == 0 or held.acquire(timeout=60)
        backup = copy.deepcopy(rank.model.state_dict())
        rank.load(2.0)
        loss = rank.model().item()
        rank.model.load_state_dict(backup)
        return backup["top"][0].item(), loss

    assert in_lockstep(script) == ([[(10, -16)]] * 2, 10)


def test_in_an_epoch_every_ranks_edit_begins_from_the_trained_weights(in_lockstep, held):
    def script(index, rank, _):
        slow = torch.zeros(4)
        rank.train()
        assert index == 0 or held.acquire(timeout=60)
        rank.edit(lambda model: model.top.copy_(slow.lerp_(model.top, 0.5)))
        return slow[0].item()

    assert in_lockstep(script) == ([[5]] * 2, 5)


def test_a_loop_begins_after_the_writes_that_have_waited_for_it(in_lockstep, held):
    def script(index, rank, _):
        rank.train()
        if index == 0:
            rank.load(2.0)
            rank.load(3.0)
        else:
            assert held.acquire(timeout=60)
        for _ in rank.optimizer.steps(range(1)):
            seen = rank.model.top[0].item()
            rank.step()
        return seen, rank.optimizer.clock

    assert in_lockstep(script) == ([[(3, 1)]] * 2, 5)


def test_an_edit_on_one_rank_lets_the_other_take_no_step_alone(in_lockstep):
    has_pushed = threading.Event()

    def script(index, rank, _):
        rank.train()
        if index == 0:
            assert has_pushed.wait(60)
            rank.edit(lambda model: model.frozen.zero_())
        for _ in rank.optimizer.steps(range(1)):
            rank.step()
            has_pushed.set()
        return rank.optimizer.clock

    assert in_lockstep(script)[0] == [[1]] * 2


@pytest.mark.parametrize("kind", [Rank, DenseRank])
def test_every_rank_may_make_its_warm_start_by_updating_its_state_dict(job, kind):
    for index in range(2):
        with (rank := kind(job, index)).worker:
            for value in 2.0, 3.0:
                state = rank.model.state_dict() | {"top": torch.full((4,), value)}
                rank.model.load_state_dict(state)
    assert top(job) == 3
