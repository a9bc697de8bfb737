"""Skipped steps count for a schedule, unless their whole loop only scores."""

import itertools

import pytest
from state_support import Crash, in_job, items, launch, on_ranks, roll_back, share_of, wrap
from torch.optim.lr_scheduler import ExponentialLR, OneCycleLR

import paceline

any_schedule = pytest.mark.parametrize("schedule", [None, "run"])


def places(model, optimizer, scheduler, batches, skips=0):
    """The scheduler's position in each step that trains."""
    seen = []
    for at, batch in enumerate(optimizer.steps(batches)):
        if at < skips:
            optimizer.skip()
            continue
        seen.append(scheduler.last_epoch)
        model(batch).backward()
        optimizer.step()
        scheduler.step()
    return seen


@any_schedule
@pytest.mark.parametrize("end", ["whole", "break", "crash"])
@pytest.mark.parametrize("source", ["own", "pass"])
def test_a_loop_that_only_scores_moves_no_schedule(job, schedule, source, end):
    seen = []
    for crashes in [True, False] if end == "crash" else [False]:
        with launch(job, name="w", schedule=schedule) as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            seen += places(model, optimizer, scheduler, items("first", 6))
            held_out = optimizer.steps(items("held out") if source == "pass" else range(6))
            for at, _ in enumerate(itertools.islice(held_out, 5 if end == "break" else None)):
                optimizer.skip()
                if crashes and at == 4:
                    optimizer.ticket.wait()
                    raise Crash
            assert optimizer.param_groups[0]["lr"] == 0.25
            seen += places(model, optimizer, scheduler, share_of(0))
    assert seen == list(range(5))


@any_schedule
@pytest.mark.parametrize(("source", "skips"), [("own", 2), ("pass", 2), ("pass", 3)])
def test_what_one_rank_skips_at_the_start_of_a_loop_counts_for_all(job, schedule, source, skips):
    def script(model, optimizer, rank):
        scheduler, seen = ExponentialLR(optimizer, 0.5), []
        for name in "ab":
            batches = items(name) if source == "pass" else share_of(rank)
            seen += places(model, optimizer, scheduler, batches, skips * rank * (name == "a"))
        return seen

    seen = on_ranks(job, script, workers=2, schedule=schedule)
    assert seen == [list(range(6)), list(range(skips, 6))]


@any_schedule
@pytest.mark.parametrize("saved_at", [0, 1, 2, 3])
@pytest.mark.parametrize("source", ["own", "pass"])
def test_skipped_first_steps_count_once_after_a_rollback(
    job, worker, tmp_path, schedule, source, saved_at
):
    model, optimizer = wrap(worker, schedule=schedule)
    scheduler = ExponentialLR(optimizer, 0.5)
    batches = items("all") if source == "pass" else [[it] for it in range(0, 12, 2)]
    for turn, batch in enumerate(optimizer.steps(batches)):
        assert scheduler.last_epoch == batch[0] // 2
        if turn == saved_at:
            paceline.checkpoint(tmp_path / "saved", job)
        if turn == max(saved_at, 2):
            roll_back(job, tmp_path / "saved", worker)
        if batch[0] < 4:
            optimizer.skip()
            continue
        model(batch).backward()
        optimizer.step()
        scheduler.step()
    assert scheduler.last_epoch == 6


@pytest.mark.parametrize("short", [0, 1])
@pytest.mark.parametrize("epochs", [1, 3])
def test_a_cycle_that_is_sized_for_a_shorter_rank_stays_at_its_end(job, short, epochs):
    def script(model, optimizer, rank):
        batches, rates = [[rank]] * (4 if rank == short else 6), []
        steps = epochs * len(batches)
        cycle = OneCycleLR(optimizer, 1, steps, anneal_strategy="linear", cycle_momentum=False)
        for _ in optimizer.epochs("run", epochs):
            for batch in optimizer.steps(batches, scheduler=cycle):
                rates.append(optimizer.param_groups[0]["lr"])
                model(batch).backward()
                optimizer.step()
        return rates[-1]

    assert on_ranks(job, script, workers=2)[1 - short] == pytest.approx(1 / 25 / 1e4)


@pytest.mark.parametrize("source", ["own", "pass"])
def test_scoring_may_go_past_a_schedules_end_but_training_may_not(worker, source):
    model, optimizer = wrap(worker)
    cycle = OneCycleLR(optimizer, 1, 6, cycle_momentum=False)
    assert places(model, optimizer, cycle, items("all")) == list(range(6))
    places(model, optimizer, cycle, items("held out") if source == "pass" else range(6), skips=6)
    assert cycle.last_epoch == 6
    before = in_job(worker.job)
    with pytest.raises(ValueError, match="Tried to step"):
        places(model, optimizer, cycle, share_of(0), skips=1)
    assert in_job(worker.job) == before


def test_a_rollback_in_a_loops_first_batch_only_takes_the_loop_back(job, worker, tmp_path):
    """That step writes the records of its loop."""
    model, optimizer = wrap(worker, workers=2)
    paceline.checkpoint(tmp_path / "saved", job)
    batches = optimizer.steps(items("all"), scheduler=ExponentialLR(optimizer, 1))
    for turn, batch in enumerate(batches):
        model(batch).backward()
        if turn == 0:
            paceline.restore(tmp_path / "saved", job, replace=True)
        optimizer.step()
    assert in_job(job) == [1] * 12
