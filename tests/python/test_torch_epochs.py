"""After a restart or on a used job, a script's own decisions are PyTorch's, or it is refused."""

import copy
import threading
from functools import partial

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler
from torch.testing import assert_close
from torch_support import IDS, in_threads, lockstep_job, lone_worker, sgd, train  # noqa: F401

import paceline
import paceline.torch as pt

LOSSES = [5, 4, 4.5, 4.5, 3, 3.5, 3.5, 3.5, 1]


class CrashError(Exception):
    pass


def start(worker):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    return model, pt.Optimizer(sgd(model, 1), model, worker) if worker else sgd(model, 1)


def descend(model, optimizer, batches):
    for _ in batches:
        optimizer.zero_grad()
        model(torch.ones(1)).sum().backward()
        optimizer.step()


def stop_early(worker, crash_at=None, workers=1, judges=True):
    model, optimizer = start(worker)
    plateau = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=1)
    decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
    state = {"best": float("inf"), "bad": 0, "seen": []}
    for epoch in optimizer.epochs("run", 9, state) if worker else range(9):
        batches = paceline.Pass(f"epoch{epoch}", 2 * workers, 1, fingerprint="same")
        if crash_at == (epoch, "before"):
            raise CrashError
        descend(model, optimizer, optimizer.steps(batches) if worker else range(2))
        decay.step()
        plateau.step(LOSSES[epoch])
        if judges:
            state["seen"].append(model(torch.ones(1)).item())
            state["bad"] = 0 if LOSSES[epoch] < state["best"] else state["bad"] + 1
            state["best"] = min(state["best"], LOSSES[epoch])
        if crash_at == (epoch, "after"):
            raise CrashError
        if state["bad"] == 3:
            optimizer.stop_job() if worker else None
            break
    return state, optimizer.param_groups[0]["lr"]


@pytest.mark.parametrize("crash_at", [(3, "before"), (3, "after"), (6, "after")])
def test_epochs_resume_with_their_state_and_schedulers(job, crash_at):
    with pytest.raises(CrashError), paceline.connect(job) as worker:
        stop_early(worker, crash_at)
    with paceline.connect(job) as worker:
        assert_close(stop_early(worker), stop_early(None), atol=1e-5, rtol=1e-5)


def test_one_rank_may_judge_for_all(job):
    def script(worker, judges):
        with worker:
            return stop_early(worker, workers=2, judges=judges)[0]

    judge, other = in_threads(*[partial(script, paceline.connect(job), it) for it in (True, False)])
    assert_close(judge, stop_early(None)[0], atol=1e-5, rtol=1e-5)
    assert other["seen"] == judge["seen"][:-1]


def test_nobody_trains_while_a_rank_validates_at_an_epochs_end(job):
    paceline.set_mode("async", job)
    begun = threading.Barrier(2)

    def script(worker, rank):
        with worker:
            model, optimizer = start(worker)
            for epoch in optimizer.epochs("run", 2):
                if epoch == 0:
                    begun.wait()
                descend(model, optimizer, optimizer.steps(paceline.Pass(f"e{epoch}", 4, 1)))
                while rank == 0 and "0 to reach" not in paceline.status(job)["waiting_for"]:
                    assert paceline.status(job)["examples"] == 4 * (epoch + 1)

    in_threads(*[partial(script, paceline.connect(job, str(rank)), rank) for rank in range(2)])


@pytest.mark.parametrize("saved_in", [1, 2])
def test_a_rollback_loses_no_epoch(job, tmp_path, saved_in):
    def script(rolls_back):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            for epoch in optimizer.epochs("run", 3):
                if rolls_back and epoch == saved_in:
                    paceline.checkpoint(tmp_path / "saved", job)
                for batch in optimizer.steps(paceline.Pass(f"epoch{epoch}", 3, 1)):
                    descend(model, optimizer, [batch])
                    if epoch == 2 and rolls_back and not worker.rolled_back_at:
                        optimizer.ticket.wait()
                        paceline.restore(tmp_path / "saved", job, replace=True)
            return model.weight.item()

    if saved_in == 1:
        with pytest.raises(paceline.RolledBack, match="from epoch 2 of 'run' to epoch 1"):
            script(rolls_back=True)
    assert script(rolls_back=saved_in == 2) == -9


def test_a_script_that_crashed_after_its_last_step_may_save_the_model(job):
    def script(crashes):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            for epoch in optimizer.epochs("run", 2):
                descend(model, optimizer, optimizer.steps(paceline.Pass(f"epoch{epoch}", 2, 1)))
                if crashes and epoch == 1:
                    raise CrashError
            return model.state_dict()["weight"].item()

    with pytest.raises(CrashError):
        script(crashes=True)
    assert script(crashes=False) == -4


def test_the_model_and_the_optimizer_may_be_in_the_state(job):
    def script(crash_at=None):
        with paceline.connect(job) as worker:
            model = nn.Linear(1, 1, bias=False)
            nn.init.zeros_(model.weight)
            optimizer = pt.Optimizer(torch.optim.Adagrad(model.parameters(), 1), model, worker)
            state = {"model": model, "optimizer": optimizer, "seen": (seen := [])}
            for epoch in optimizer.epochs("run", 3, state):
                descend(model, optimizer, optimizer.steps(paceline.Pass(f"epoch{epoch}", 1, 1)))
                if epoch == crash_at:
                    raise CrashError
                optimizer.param_groups[0]["lr"] /= 2
                seen.append(epoch)
            return model.weight.item(), optimizer.param_groups[0]["lr"], state["seen"]

    with pytest.raises(CrashError):
        script(crash_at=2)
    assert script() == (pytest.approx(-1 - 0.5 / 2**0.5 - 0.25 / 3**0.5), 0.125, [0, 1])


def test_state_that_the_job_could_not_give_back_is_refused(worker):
    _, optimizer = start(worker)
    for change, message in ({"new": 1}, "starting value"), ({"best": CrashError()}, "plain"):
        next(epochs := optimizer.epochs("run", 1, state := {"best": 0}))
        state.update(change)
        with pytest.raises(ValueError, match=message):
            next(epochs)
    assert list(optimizer.epochs("run", 1, {"best": 0})) == [0]


USES = {
    "call": lambda model, optimizer, plateau: model(torch.ones(1)),
    "save": lambda model, optimizer, plateau: model.state_dict(),
    "stop": lambda model, optimizer, plateau: optimizer.stop_job(),
    "plateau": lambda model, optimizer, plateau: (plateau.step(0), list(optimizer.steps([]))),
}


@pytest.mark.parametrize("in_epochs", [False, True])
@pytest.mark.parametrize("use", USES)
def test_a_script_that_trained_nothing_cannot_take_the_jobs_model_for_its_own(job, use, in_epochs):
    def script(worker):
        model, optimizer = start(worker)
        plateau = lr_scheduler.ReduceLROnPlateau(optimizer)
        for _ in optimizer.epochs("run", 1) if in_epochs else range(1):
            descend(model, optimizer, optimizer.steps(paceline.Pass("epoch", 2, 1)))
        return model, optimizer, plateau

    with paceline.connect(job) as worker:
        USES[use](*script(worker))
    with paceline.connect(job) as worker:
        model, optimizer, plateau = script(worker)
        with pytest.raises(ValueError, match=r"optimizer\.epochs.*another job"):
            USES[use](model, optimizer, plateau)
        optimizer.refresh()
        assert model(torch.ones(1)).item() == -2


def test_a_worker_that_gets_no_batch_on_a_later_day_may_validate(job):
    def day(worker, name):
        with worker:
            model, optimizer = start(worker)
            descend(model, optimizer, optimizer.steps(paceline.Pass(name, 1, 1)))
            return model(torch.ones(1)).item()

    day(paceline.connect(job), "monday")
    workers = [paceline.connect(job) for _ in range(2)]
    assert in_threads(*[partial(day, worker, "tuesday") for worker in workers]) == [-2, -2]


@pytest.mark.parametrize("then", ["nothing", "call", "break"])
def test_the_model_saved_after_a_pause_is_the_one_that_was_validated(job, then):
    def connect(worker):
        model = pt.convert(nn.Sequential(nn.Embedding(4, 2), nn.Linear(2, 1)))
        return model, pt.Optimizer(sgd(model), model, worker)

    paceline.set_mode("async", job)
    with paceline.connect(job) as first, paceline.connect(job) as second:
        (model, optimizer), other = connect(first), connect(second)
        for _ in optimizer.steps(range(2)):
            model(IDS).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            with optimizer.paused():
                validated = copy.deepcopy(model.state_dict())
                train(*other)
            if then == "break":
                break
            if then == "call":
                assert_close(model(IDS), other[0](IDS))
            assert_close(model.state_dict(), validated, atol=0, rtol=0)
        expected = validated if then == "break" else other[0].state_dict()
        assert_close(model.state_dict(), expected, atol=0, rtol=0)


@pytest.mark.parametrize("saved_in", [0, 1])
@pytest.mark.parametrize("judges", [False, True])
def test_a_rollback_during_validation_counts_no_undone_epoch(job, tmp_path, saved_in, judges):
    def script(rolls_back):
        with paceline.connect(job) as worker:
            model, optimizer = start(worker)
            for epoch in optimizer.epochs("run", 3, state := {"judged": 0}):
                if rolls_back and epoch == saved_in:
                    paceline.checkpoint(tmp_path / "saved", job)
                descend(model, optimizer, optimizer.steps(paceline.Pass(f"epoch{epoch}", 3, 1)))
                if rolls_back and epoch == 1:
                    paceline.restore(tmp_path / "saved", job, replace=True)
                state["judged"] += judges
            return model.weight.item(), state["judged"]

    with pytest.raises(paceline.RolledBack, match=f"from epoch 1 of 'run' to epoch {saved_in}"):
        script(rolls_back=True)
    assert script(rolls_back=False) == (-9, 3 * judges)


@pytest.mark.parametrize("validates", [False, True])
def test_a_worker_that_was_left_behind_takes_the_jobs_state_and_decides_nothing(job, validates):
    paceline.set_mode("async", job)
    with paceline.connect(job) as late, paceline.connect(job) as other:
        (_, optimizer), state = start(late), {"best": 9}
        epochs = optimizer.epochs("run", 4, state)
        assert next(epochs) == 0
        late.leave_barrier()  # As when it is declared dead.
        for epoch in start(other)[1].epochs("run", 2, others := {"best": 9}):
            others["best"] = 5 - epoch
        if validates:
            with optimizer.paused():
                assert state == {"best": 4}
        state["best"] = 8
        optimizer.stop_job()
        assert (next(epochs), state, other.stopped) == (2, {"best": 4}, False)
        epochs.close()


@pytest.mark.parametrize("begins_anew", [False, True])
def test_epochs_go_on_after_a_timeout(worker, monkeypatch, begins_anew):
    model, barrier, failed = nn.Linear(1, 1), paceline.Worker.barrier, []
    optimizer = pt.Optimizer(sgd(model), model, worker)

    def late_once(self, name, number, timeout):
        if number not in failed:
            failed.append(number)
            raise paceline.Unavailable("another worker is late")
        barrier(self, name, number, timeout)

    monkeypatch.setattr(paceline.Worker, "barrier", late_once)
    state, given = {"count": 0}, []
    loops = [optimizer.epochs("run", 3, state)]
    while True:
        try:
            for epoch in loops[-1]:
                given.append(epoch)
                state["count"] += 1
            break
        except paceline.Unavailable:
            if begins_anew:
                loops.append(optimizer.epochs("run", 3, state))
    assert (failed, state) == ([0, 1000, 2000, 3000], {"count": 3})
    assert given == ([0, 0, 1, 1, 2, 2] if begins_anew else [0, 1, 2])
