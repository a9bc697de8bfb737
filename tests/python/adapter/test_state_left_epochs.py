"""A `break` and an error look alike, so neither ends epochs()."""

import threading
from contextlib import suppress

import pytest
import torch
from state_support import (
    ROWS,
    Crash,
    Stateful,
    halve,
    in_job,
    in_threads,
    items,
    launch,
    on_ranks,
    rows_of,
    share_of,
    train,
    until_awaited,
    wrap,
)

import paceline
from paceline.torch.state import epochs


def fit(model, optimizer, leaves_by=None):
    with suppress(Crash):
        for epoch in optimizer.epochs("run", 3, state := {"seen": []}):
            train(model, optimizer, items(f"epoch {epoch}"))
            state["seen"].append(rows_of(model)[0])
            if (epoch, leaves_by) == (1, "break"):
                break
            if (epoch, leaves_by) == (1, "error"):
                raise Crash
    return state["seen"]


def edit(model, optimizer):
    with optimizer.editing("best"):
        halve(model)


@pytest.mark.parametrize("leaves_by", ["break", "error"])
@pytest.mark.parametrize("restarts", [False, True])
def test_only_the_same_epochs_may_follow_and_they_go_on(job, leaves_by, restarts):
    with launch(job, run="day") as made:
        fit(*made, leaves_by)
        assert rows_of(made[0]) == [2] * ROWS
        others = edit, lambda *it: train(*it, items("more")), lambda _, it: next(it.epochs("b", 1))
        for other in others:
            with pytest.raises(paceline.InvalidArgument, match=r"same epochs\(\).*stop_job\(\)"):
                other(*made)
        assert restarts or fit(*made) == [1, 2, 3]
    with launch(job, run="day") as made:
        assert fit(*made) == [1, 2, 3]


def test_a_script_that_is_never_restarted_may_train_on(worker):
    made = wrap(worker, resume=False)
    fit(*made, "break")
    train(*made, items("more"))
    assert in_job(worker.job) == [3] * ROWS


@pytest.mark.parametrize("leaves_by", ["break", "error"])
def test_a_script_that_is_never_restarted_may_go_on_in_the_same_epochs(worker, leaves_by):
    made = wrap(worker, resume=False)
    fit(*made, leaves_by)
    assert fit(*made) == [1, 2, 3]


def test_epochs_that_such_a_script_has_trained_on_from_are_not_skipped_in_silence(worker):
    made = wrap(worker, resume=False)
    fit(*made, "error")
    train(*made, items("more"))
    with pytest.raises(paceline.InvalidArgument, match="has been through epochs 'run'"):
        fit(*made)


@pytest.mark.parametrize(("decided_by", "actor"), [("rank 0", 1), ("any", 0)])
def test_a_rank_that_leaves_alone_is_refused_and_may_come_back(job, decided_by, actor):
    def script(model, optimizer, rank):
        for leaves in [True, False] if rank == actor else [False]:
            for _ in optimizer.epochs("run", 2, state := {"verdicts": 0}, decided_by=decided_by):
                if leaves or (rank != actor and not state["verdicts"]):
                    together.wait(120)
                train(model, optimizer, items(f"epoch {state['verdicts']}"))
                state["verdicts"] += 1
                if leaves:
                    break
            if leaves:
                with pytest.raises(paceline.InvalidArgument, match=r"same epochs.*stop_job"):
                    train(model, optimizer, items("later"))
                until_awaited(job, f"w{rank}")
                assert in_job(job) == [1] * ROWS
        return state

    together = threading.Barrier(2)
    assert on_ranks(job, script) == [{"verdicts": 2}] * 2
    assert in_job(job) == [2] * ROWS


@pytest.mark.parametrize("where", ["in the verdict", "above its own batches"])
def test_a_rank_does_not_wait_for_ever_for_one_that_has_left_and_ended(job, where):
    def run(rank, leaves):
        with launch(job, name=f"w{rank}", rank=rank, workers=2) as made:
            both.wait(60)
            for _ in made[1].epochs("run", 1, timeout=60):
                if where == "above its own batches" and leaves:
                    break
                train(*made, Stateful(share_of(rank)), timeout=60)
                if leaves:
                    break

    both = threading.Barrier(2)
    with pytest.raises(paceline.InvalidArgument, match=r"rank 0 has left.*stop_job\(\)"):
        in_threads(lambda: run(0, True), lambda: run(1, False))
    in_threads(lambda: run(0, False), lambda: run(1, False))
    assert in_job(job) == [1] * ROWS


def test_a_rank_0_that_closes_amid_an_error_is_awaited(job, monkeypatch):
    def first():
        _, optimizer = wrap(paceline.connect(job, "w0"), rank=0, workers=2)
        with suppress(Crash):
            try:
                for _ in optimizer.epochs("run", 1):
                    raise Crash
            finally:
                optimizer.worker.close()

    first()
    monkeypatch.setattr(epochs, "_SECONDS_TO_START", 0)
    with launch(job, rank=1, workers=2) as made, pytest.raises(paceline.Unavailable):
        list(made[1].epochs("run", 1, timeout=2))


def test_an_optimizer_of_the_scripts_own_is_saved_in_the_state(job):
    for crash_in in 2, None:
        with launch(job) as (_, optimizer):
            layer = torch.nn.Linear(1, 1)
            own = torch.optim.Adam(layer.parameters())
            state = {"layer": layer, "own": own, "wrapper": optimizer, "inner": optimizer._inner[0]}
            for epoch in optimizer.epochs("run", 3, state):
                if epoch == crash_in:
                    raise Crash
                layer(torch.ones(1)).backward()
                own.step()
    assert own.state[layer.bias]["step"] == 3


@pytest.mark.parametrize("has_been_there", [False, True])
def test_a_rank_0_that_had_ended_before_is_awaited_by_a_rank_of_a_new_launch(
    job, monkeypatch, has_been_there
):
    for rank in range(1 + has_been_there):
        with launch(job, rank=rank, workers=2) as (_, optimizer):
            next(optimizer.epochs("run", 1))
    monkeypatch.setattr(epochs, "_SECONDS_TO_START", 0)
    error = paceline.Unavailable if has_been_there else paceline.InvalidArgument
    with launch(job, rank=1, workers=2) as made, pytest.raises(error, match="rank 0"):
        list(made[1].epochs("run", 1, timeout=2))


@pytest.mark.parametrize("breaks", [{0}, {1}, {0, 1}])
@pytest.mark.parametrize("wrapper", [iter, lambda epochs: (it for it in epochs)])
def test_a_stop_before_a_break_is_committed_at_the_break(job, breaks, wrapper):
    def script(model, optimizer, rank):
        for epoch in wrapper(optimizer.epochs("run", 3, state := {"verdicts": 0})):
            together.wait(120)
            train(model, optimizer, items(f"epoch {epoch}"))
            state["verdicts"] += 1
            if rank in breaks:
                optimizer.stop_job()
                break
        together.wait(120)
        return state, rows_of(model)

    together = threading.Barrier(2)
    for _ in range(2):
        assert on_ranks(job, script, run="monday") == [({"verdicts": 1}, [1] * ROWS)] * 2
    with launch(job, run="tuesday") as made:
        train(*made, items("tuesday"))


@pytest.mark.parametrize("wrapper", [iter, lambda epochs: (it for it in epochs)])
def test_a_verdict_that_fails_after_its_stop_runs_again(job, wrapper):
    seen = []
    for _ in range(2):
        with paceline.connect(job) as worker, suppress(Crash):
            _, optimizer = wrap(worker)
            for epoch in wrapper(optimizer.epochs("run", 3)):
                seen.append(epoch)
                optimizer.stop_job()
                raise Crash
    assert seen == [0, 0]
