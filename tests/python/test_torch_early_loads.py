"""A rank that has used another's load before making it too is stopped, and no other rank is.

One thread drives the workers in turn, in async mode, so that the order of events is the test's.
"""

import contextlib
import copy

import pytest
import torch
from edits_support import Model, Rank
from torch import nn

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
    "state_dict": lambda model: model.state_dict(),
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
            second.load(3.0)
    assert top(job) == second.model.top[0] == 2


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
    for rank in ranks:
        rank.load(2.0)
    first.load(3.0)
    assert score(second) == 3
    with refused():
        second.load(3.0)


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
        first.model.load_state_dict(trained)
        with refused():
            second.model.load_state_dict(backup)
    assert top(job) == 10
