"""A restart in epochs() may come to other loops than before, and loses none of their batches."""

from contextlib import nullcontext, suppress
from functools import partial
from itertools import islice

import pytest
import state_support
import torch
from torch.utils.data import Subset, SubsetRandomSampler

import paceline
import paceline.torch as pt


class CrashError(Exception):
    pass


def launch(job, shards, crashes=False, scores_first=False):
    """Every loop has the same batches, which stand for other data in each shard."""
    model, scored = torch.nn.ParameterList([torch.zeros(3)]), []
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=0)
        for _ in optimizer.epochs("run", 1):
            for batch in optimizer.steps(range(2)) if scores_first else ():
                scored.append(batch)
                optimizer.skip()
            for shard in shards:
                for _ in optimizer.steps(range(2)):
                    (-model[0][shard]).backward()
                    optimizer.step()
            if crashes:
                raise CrashError
    return scored


@pytest.mark.parametrize("shards", [[2], [2, 0, 1]], ids=["resumed", "shuffled"])
def test_a_restart_trains_the_shard_that_was_left(job, shards):
    with pytest.raises(CrashError):
        launch(job, [0, 1], crashes=True)
    launch(job, shards)
    with paceline.observe(job) as observer:
        assert observer.read({"0": None})["0"][2] == 2


def test_a_restart_may_score_before_it_trains(job):
    with pytest.raises(CrashError):
        launch(job, [0], crashes=True)
    assert launch(job, [1], scores_first=True) == [0, 1]


@pytest.mark.parametrize("budget", [2, None])
@pytest.mark.parametrize("who", [{}, {"name": "w"}, {"name": "w", "rank": 0}], ids=str)
def test_a_restart_trains_no_loop_on_top_of_the_edit_that_followed_it(job, who, budget):
    def script(model, optimizer, epochs, steps, editing, crash_after=None):
        decay, scored = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9), []
        for epoch in epochs(2):
            for part in range(3):
                for count, _ in enumerate(steps(range(3), scheduler=decay), 1):
                    optimizer.zero_grad()
                    (-model[0][part]).backward()
                    optimizer.step()
                    decay.step()
                    if count == budget:
                        break
                for batch in steps(range(1), scheduler=[]):
                    scored.append(batch)
                    getattr(optimizer, "skip", list)()
                if part < 2:
                    with editing(f"decay {epoch} {part}"):
                        model[0].data.mul_(0.5)
                if (epoch, part) == crash_after:
                    raise CrashError
        return scored

    def run(crash_after=None):
        model = torch.nn.ParameterList([torch.zeros(3)])
        with paceline.connect(job, who.get("name")) as worker:
            sgd = torch.optim.SGD(model.parameters(), lr=1)
            made = pt.Optimizer(sgd, model, worker, rank=who.get("rank"))
            return script(
                model, made, partial(made.epochs, "run"), made.steps, made.editing, crash_after
            )

    for place in (0, 0), (0, 1), (1, 1):
        with pytest.raises(CrashError):
            run(place)
    assert run() == [0] * 3
    plain = torch.nn.ParameterList([torch.zeros(3)])
    sgd = torch.optim.SGD(plain.parameters(), lr=1)
    script(plain, sgd, range, lambda it, scheduler: it, nullcontext)
    assert paceline.observe(job).read({"0": None})["0"] == pytest.approx(plain[0].tolist())


def test_a_late_worker_under_another_name_is_no_restart(job):
    def run(name, **options):
        with state_support.launch(job, name=name, **options) as made:
            for _ in made[1].epochs("run", 1):
                state_support.train(*made, [[0]])

    run("first")
    run("first")
    with pytest.raises(paceline.InvalidArgument, match="worker 'second'"):
        run("second")
    run("second", rank=0)
    assert state_support.in_job(job, "steps") == [1]


class Slices(torch.utils.data.IterableDataset):
    def __init__(self, items):
        self.items = items

    def __iter__(self):
        return islice(self.items, 2)


SLICES = {
    "islice": lambda it: islice(it, 2),
    "break": lambda it: it,
    "in hand": lambda it: it,
    "iterable": Slices,
    "loader": lambda it: torch.utils.data.DataLoader(Slices(it)),
    "sampler": lambda it: torch.utils.data.DataLoader(range(6), sampler=Slices(it)),
    "list": lambda it: list(islice(it, 2)),
    "tensor": lambda it: torch.tensor(list(islice(it, 2))),
    "subset": lambda it: torch.utils.data.DataLoader(Subset(range(6), list(islice(it, 2)))),
    "chosen": lambda it: torch.utils.data.DataLoader(
        range(6), sampler=SubsetRandomSampler(list(islice(it, 2)))
    ),
}


@pytest.mark.parametrize("later", [range(5, -1, -1), [0, 1, 2, 5, 4, 3], range(6)], ids=str)
@pytest.mark.parametrize("how", SLICES)
def test_a_restart_trains_all_of_an_iterator_that_its_loops_share(job, how, later):
    def run(order, parts):
        model, items = torch.nn.ParameterList([torch.zeros(6)]), iter(order)
        with suppress(CrashError), paceline.connect(job, "w") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for _ in optimizer.epochs("run", 1):
                for part in range(parts):
                    for count, item in enumerate(optimizer.steps(SLICES[how](items)), 1):
                        if (how, count) == ("in hand", 3):
                            break
                        (-model[0][item]).backward()
                        optimizer.step()
                        if (how, count) == ("break", 2):
                            break
                    with optimizer.editing(f"clamp {part}"):
                        model[0].data.clamp_(max=9)
                raise CrashError

    run(range(6), 2)
    run(later, 3)
    counts = paceline.observe(job).read({"0": None})["0"]
    assert counts.min() == 1
    assert counts.max() == 1 or later != range(6)


def test_a_restart_knows_the_same_rows_in_other_batches(job):
    for order in torch.arange(12), torch.arange(12).roll(1):
        with state_support.launch(job) as (model, optimizer):
            for _ in optimizer.epochs("run", 1):
                state_support.train(model, optimizer, torch.utils.data.DataLoader(order, 5))
                with optimizer.editing("decay"):
                    state_support.halve(model)
                raise state_support.Crash
    assert state_support.in_job(job) == [0.5] * 12


def test_a_loop_that_was_left_is_known_only_in_the_same_order(job):
    for order, crashes in ([0, 1, 2, 3], True), ([0, 1, 2, 3], True), ([3, 2, 1, 0], False):
        model = torch.nn.ParameterList([torch.zeros(4)])
        with suppress(CrashError), paceline.connect(job, "w") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for _ in optimizer.epochs("run", 1):
                for part in 0, 2:
                    for item in islice(optimizer.steps(order[part:]), 2):
                        (-model[0][item]).backward()
                        optimizer.step()
                    with optimizer.editing(f"clamp {part}"):
                        model[0].data.clamp_(max=9)
                    if crashes:
                        raise CrashError
    assert paceline.observe(job).read({"0": None})["0"].tolist() == [2, 2, 1, 1]


@pytest.mark.parametrize(
    ("options", "second", "wanted"),
    [
        ({"shuffle": True}, [0, 1], 1.5),
        ({"shuffle": True}, [2, 3], None),  # Other rows do not stand for the try.
        ({"collate_fn": torch.tensor}, [0, 1], None),  # Nor do rows that it does not know.
    ],
)
def test_a_restart_passes_the_edit_after_a_retry(job, options, second, wanted):
    """Unless it has trained on top of the edit."""

    def launch(*tries):
        model = torch.nn.ParameterList([torch.zeros(4)])
        with suppress(CrashError), paceline.connect(job, "w") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for _ in optimizer.epochs("run", 1):
                for rows, count in tries:
                    loader = torch.utils.data.DataLoader(rows, **options)
                    for item in islice(optimizer.steps(loader), count):
                        (-model[0][item].sum()).backward()
                        optimizer.step()
                with optimizer.editing("decay"):
                    model[0].data.mul_(0.5)
                raise CrashError

    launch(([0, 1], 1), (second, 2))
    if wanted is None:
        with pytest.raises(paceline.InvalidArgument, match="decay"):
            launch(([0, 1], 2))
    else:
        launch(([0, 1], 2))
        assert paceline.observe(job).read({"0": None})["0"].sum() == wanted


def test_restarted_ranks_pass_over_their_streams(job):
    def script(model, optimizer, rank, parts):
        for _ in optimizer.epochs("run", 1):
            for part in range(parts):
                state_support.train(model, optimizer, iter(state_support.share_of(rank)))
                with optimizer.editing(f"decay {part}"):
                    state_support.halve(model)
            break

    for parts in 2, 3:
        state_support.on_ranks(job, partial(script, parts=parts), workers=2)
    assert state_support.in_job(job) == [0.875] * 12
