"""Skipped steps count for a schedule. A loop that only scores has none, and no place in epochs."""

from contextlib import nullcontext

import pytest
import torch
from state_support import (
    Crash,
    Stateful,
    in_job,
    items,
    launch,
    on_ranks,
    roll_back,
    share_of,
    wrap,
)
from torch.optim.lr_scheduler import ExponentialLR, OneCycleLR

import paceline


def places(model, optimizer, scheduler, batches, skips=0):
    """The scheduler's position in each step that trains."""
    seen = []
    for at, batch in enumerate(optimizer.steps(batches, scheduler=scheduler)):
        if at < skips:
            optimizer.skip()
            continue
        seen.append(scheduler.last_epoch)
        optimizer.backward(model(batch), len(batch))
        optimizer.step()
        scheduler.step()
    return seen


def score(model, optimizer, batches, skip=(), **options):
    for batch in optimizer.steps(batches, **options):
        with torch.no_grad():
            model(batch)
        optimizer.skip(**dict(skip))


@pytest.mark.parametrize("crashes", [False, True])
@pytest.mark.parametrize("source", ["own", "pass"])
def test_a_loop_that_only_scores_moves_no_schedule(job, source, crashes):
    seen = []
    for crashes_now in [True, False] if crashes else [False]:
        with launch(job, name="w") as (model, optimizer):
            scheduler = ExponentialLR(optimizer, 0.5)
            seen += places(model, optimizer, scheduler, items("first", 6))
            held_out = items("held out") if source == "pass" else share_of(1)
            for at, _ in enumerate(optimizer.steps(held_out, resumes_itself=source == "own")):
                optimizer.skip()
                if crashes_now and at == 1:
                    optimizer.ticket.wait()
                    raise Crash
            assert optimizer.param_groups[0]["lr"] == 0.25
            seen += places(model, optimizer, scheduler, share_of(0))
    assert seen == list(range(5))


@pytest.mark.parametrize("source", ["pass", "shared", "stateful"])
def test_in_an_epoch_a_scored_batch_is_skipped_only_if_the_script_says_so(worker, source):
    model, optimizer = wrap(worker)
    batches = {
        "pass": items("held out"),
        "shared": torch.utils.data.DataLoader(range(6), 2),
        "stateful": Stateful(share_of(0)),
    }[source]
    for _ in optimizer.epochs("run", 1):
        with pytest.raises(paceline.InvalidArgument, match="over the loader itself"):
            score(model, optimizer, batches, shared=source == "shared")
        assert optimizer.ticket is None
        score(model, optimizer, batches, {"everyone": False}, shared=source == "shared")


@pytest.mark.parametrize(("source", "skips"), [("own", 2), ("pass", 2), ("pass", 3)])
def test_what_one_rank_skips_at_the_start_of_a_loop_counts_for_all(job, source, skips):
    def script(model, optimizer, rank):
        scheduler, seen = ExponentialLR(optimizer, 0.5), []
        for name in "ab":
            batches = items(name) if source == "pass" else share_of(rank)
            seen += places(model, optimizer, scheduler, batches, skips * rank * (name == "a"))
        return seen

    seen = on_ranks(job, script, workers=2)
    assert seen == [list(range(6)), list(range(skips, 6))]


@pytest.mark.parametrize("saved_at", [0, 1, 2, 3])
@pytest.mark.parametrize("source", ["own", "pass"])
def test_skipped_first_steps_count_once_after_a_rollback(job, worker, tmp_path, source, saved_at):
    model, optimizer = wrap(worker)
    scheduler = ExponentialLR(optimizer, 0.5)
    batches = items("all") if source == "pass" else [[it] for it in range(0, 12, 2)]
    for turn, batch in enumerate(optimizer.steps(batches, scheduler=scheduler)):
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
def test_unequal_ranks_come_to_the_end_of_a_cycle_that_is_sized_for_their_mean(job, short, epochs):
    def script(model, optimizer, rank):
        cycle = OneCycleLR(optimizer, 1, epochs * 5, anneal_strategy="linear", cycle_momentum=False)
        for _ in optimizer.epochs("run", epochs):
            batches = Stateful([[rank]] * (4 if rank == short else 6))
            seen = places(model, optimizer, cycle, batches)
        return seen[-1], cycle.last_epoch

    assert on_ranks(job, script, workers=2)[1 - short] == (epochs * 5 - 1, epochs * 5)


@pytest.mark.parametrize("source", ["own", "pass"])
def test_past_a_cycles_end_scoring_leaves_it_and_training_has_its_last_rate(worker, source, caplog):
    model, optimizer = wrap(worker)
    cycle = OneCycleLR(optimizer, 1, 6, cycle_momentum=False)
    assert places(model, optimizer, cycle, items("all")) == list(range(6))
    score(model, optimizer, items("held out") if source == "pass" else share_of(1))
    assert cycle.last_epoch == 6
    assert "stays at its last rate" not in caplog.text
    assert places(model, optimizer, cycle, share_of(0), skips=1) == [5, 5]
    assert "stays at its last rate" in caplog.text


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


def test_scoring_in_eval_mode_is_refused_with_gradients_on_too(worker):
    model, optimizer = wrap(worker)
    for _ in optimizer.epochs("run", 1):
        for batch in optimizer.steps(items("held out")):
            model.eval()(batch)
            with pytest.raises(paceline.InvalidArgument, match="over the loader itself"):
                optimizer.skip()
            optimizer.skip(everyone=False)


@pytest.mark.parametrize("trains", [None, 0, 5])
def test_a_loop_that_only_scores_in_training_mode_is_refused_at_its_end(worker, trains):
    def script():
        for _ in optimizer.epochs("run", 1):
            for at, batch in enumerate(optimizer.steps(items("all"))):
                loss = model(batch)
                if at == trains:
                    loss.backward()
                optimizer.step() if at == trains else optimizer.skip()

    model, optimizer = wrap(worker)
    refusal = pytest.raises(paceline.InvalidArgument, match=r"all batches.*over the loader itself")
    with refusal if trains is None else nullcontext():
        script()


def test_a_loop_that_has_nothing_left_to_learn_is_not_taken_for_scoring(worker):
    model, optimizer = wrap(worker)
    for epoch in optimizer.epochs("run", 2):
        for batch in optimizer.steps(items(f"epoch {epoch}")):
            loss = model(batch)
            if not epoch:
                loss.backward()
            optimizer.skip() if epoch else optimizer.step()
    assert in_job(worker.job) == [1] * 12
