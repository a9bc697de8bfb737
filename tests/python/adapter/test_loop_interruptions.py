"""A loop that an error or a `break` has left trains each item once when it is asked again.

SEEDS=0:2000 searches further.
"""

import os
import random
from contextlib import nullcontext, suppress

import pytest
import torch
from state_support import ROWS, Crash, Stateful, Tally, in_job, items, rows_of, train, wrap
from torch.optim.lr_scheduler import StepLR
from torch.utils.data import DataLoader

import paceline
from paceline import _native

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:60").split(":")))
# The calls that wait for the job, and so may time out.
WAITS = (
    *("step_read", "step_preview", "step_extend", "ticket_wait", "ticket_settle", "observer_read"),
    *("worker_next_in_pass", "worker_next_redoable", "worker_pause", "worker_assign_if"),
    *("worker_tables", "worker_pass_count", "snapshot_read"),
)
ONES = torch.arange(ROWS).split(1)


class Queue:
    def __init__(self):
        self.left = list(ONES)

    def __iter__(self):
        while self.left:
            yield self.left.pop()


@pytest.fixture
def outage(monkeypatch):
    """While its `strikes` gives true, a call that would wait raises Unavailable instead."""

    def call(name, *arguments, **options):
        if name in WAITS and call.strikes(name):
            raise paceline.Unavailable(f"{name} has timed out")
        return real(name, *arguments, **options)

    real, call.strikes = _native.call, lambda _: False
    monkeypatch.setattr(_native, "call", call)
    return call


def fail_once(outage, call):
    due = [True]
    outage.strikes = lambda name: call in name and due and due.pop()


SOURCES = {
    "loader": lambda: (DataLoader(range(ROWS), 1, shuffle=True), {}),
    "list": lambda: (list(ONES), {}),
    "queue": lambda: (Queue(), {"resumes_itself": True}),
}


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("asks", ["the loop", "its iterator", "steps() again"])
@pytest.mark.parametrize("place", ["batch", "paused"])
def test_a_loop_goes_on_after_a_timeout_in_its_body(worker, outage, source, asks, place):
    model, optimizer = wrap(worker)
    (batches, options), steps, timeouts = SOURCES[source](), 0, 0
    loop = optimizer.steps(batches, **options)
    loop = iter(loop) if asks == "its iterator" else loop
    for _ in range(2):
        try:
            for batch in optimizer.steps(batches, **options) if asks == "steps() again" else loop:
                model(batch).backward()
                optimizer.step()
                if (steps := steps + 1) == 7:
                    fail_once(outage, "step_" if place == "batch" else "worker_pause")
                    with optimizer.paused() if place == "paused" else nullcontext():
                        pass
        except paceline.Unavailable:
            timeouts += 1
    assert (timeouts, rows_of(model)) == (1, [1] * ROWS)


def test_an_interrupted_loop_is_not_begun_anew_with_other_options(worker, outage):
    model, optimizer = wrap(worker)
    fail_once(outage, "step_")
    with pytest.raises(paceline.Unavailable):
        train(model, optimizer, ONES, timeout=5)
    with pytest.raises(paceline.InvalidArgument, match="the same options"):
        train(model, optimizer, ONES, timeout=50)
    train(model, optimizer, ONES, timeout=5)
    assert rows_of(model) == [1] * ROWS


def test_a_break_after_a_timeout_that_its_batch_has_survived_ends_the_loop(worker, outage):
    model, optimizer = wrap(worker)
    for _ in range(2):
        for batch in optimizer.steps(ONES):
            fail_once(outage, "step_")
            with pytest.raises(paceline.Unavailable):
                model(batch)
            model(batch).backward()
            optimizer.step()
            break
    assert rows_of(model) == [2] + [0] * (ROWS - 1)


@pytest.mark.parametrize("keeps_iterator", [False, True])
def test_a_timeout_that_the_body_has_handled_makes_no_retry(worker, outage, keeps_iterator):
    model, optimizer = wrap(worker)
    for _ in range(2):
        loop = optimizer.steps(ONES)
        for batch in (_kept := iter(loop)) if keeps_iterator else loop:
            model(batch).backward()
            optimizer.step()
            fail_once(outage, "ticket_wait")
            with suppress(paceline.Unavailable):
                optimizer.ticket.wait()
            if batch == 1:
                break
    assert rows_of(model) == [2, 2] + [0] * (ROWS - 2)


@pytest.mark.parametrize("wrapper", [iter, enumerate, lambda loop: (it for it in loop)])
@pytest.mark.parametrize("leaves_by", ["break", "raise"])
def test_a_break_with_a_timeout_in_hand_is_not_taken_for_a_retry(
    worker, outage, leaves_by, wrapper
):
    def script():
        for _ in wrapper(optimizer.steps(ONES)):
            model([0]).backward()
            optimizer.step()
            fail_once(outage, "ticket_wait")
            try:
                optimizer.ticket.wait()
            except paceline.Unavailable as error:
                kept.append(error)
                if leaves_by == "raise":
                    raise
            break

    (model, optimizer), kept = wrap(worker), []
    with suppress(paceline.Unavailable):
        script()
    refusal = pytest.raises(paceline.InvalidArgument, match="a retry or a new epoch")
    with refusal if leaves_by == "break" else nullcontext():
        train(model, optimizer, ONES)
    assert in_job(worker.job) == [1] + [leaves_by == "raise"] * (ROWS - 1)


class Program:
    """At any point it may raise, break or meet a timeout. It catches that, and asks again."""

    def __init__(self, seed, worker):
        draw = self.random = random.Random(seed)
        self.seed, self.faults, self.risk = seed, draw.randint(1, 8), draw.choice([0.02, 0.1, 0.3])
        self.epochs = draw.choice([0, 0, 1, 2])
        more = ["shared", "source"] if self.epochs else [*SOURCES]
        self.kind = draw.choice(["pass", "load", "limit", "named", *more])
        self.grouping = draw.choice(
            [{}, {}, {"accumulate": 3}, {"micro_batches": 3, "trim": False}]
        )
        self.model, self.optimizer = wrap(worker, Tally(), run=str(seed))
        self.scheduler = StepLR(self.optimizer, 1, gamma=1)
        self.state, self.sources = {"verdicts": 0}, {}

    def strikes(self, _=None):
        is_due = self.faults > 0 and self.random.random() < self.risk
        self.faults -= is_due
        return is_due

    def point(self):
        """Any other loop begins anew after an error of the script's, as in PyTorch."""
        if self.kind not in SOURCES and self.strikes():
            raise Crash

    def run(self):
        if not self.epochs:
            return self.patiently(self.loop, 0)
        return self.patiently(self.walk_epochs)

    def patiently(self, call, *arguments):
        while True:
            with suppress(Crash, paceline.Unavailable):
                if call(*arguments) != "break":
                    return

    def walk_epochs(self):
        for epoch in self.optimizer.epochs("run", self.epochs, self.state):
            self.point()
            if self.random.randrange(2):
                self.patiently(self.loop, epoch)
            elif self.loop(epoch) == "break":
                return "break"
            self.state["verdicts"] += 1
            rows_of(self.model)
            self.point()
            if self.strikes():
                return "break"
        return None

    def load(self, batch):
        self.point()
        return batch

    def source(self, epoch):
        name = f"{self.seed} {epoch}"
        return {
            "pass": lambda: (items(name, 1), {}),
            "load": lambda: (items(name, 1), {"load": self.load}),
            "limit": lambda: (items(name, 1), {"limit": ROWS}),
            "named": lambda: (Stateful(ONES), {"name": name}),
            "source": lambda: (Stateful(ONES), {}),
            "shared": lambda: (DataLoader(range(ROWS), 1, shuffle=True), {"shared": True}),
            **SOURCES,
        }[self.kind]()

    def loop(self, epoch):
        optimizer = self.optimizer
        batches, options = self.sources.setdefault(epoch, self.source(epoch))
        for batch in optimizer.steps(batches, scheduler=self.scheduler, **options, **self.grouping):
            for part in batch if "micro_batches" in self.grouping else [batch]:
                self.point()
                optimizer.backward(self.model(part), 1)
                self.point()
            optimizer.step()
            self.point()
            if self.random.random() < 0.1:
                with optimizer.paused():
                    rows_of(self.model)
            if self.kind not in SOURCES and self.strikes():
                return "break"
        return None


@pytest.mark.parametrize("first", SEEDS[::10])
def test_programs_that_catch_each_error_and_go_on_train_each_item_once(job, outage, first):
    trained = 0
    for seed in range(first, min(first + 10, SEEDS.stop)):
        with paceline.connect(job, "w") as worker:
            print("seed", seed)
            program = Program(seed, worker)
            outage.strikes = program.strikes
            program.run()
            program.faults = 0
        passes = program.epochs or 1
        assert in_job(job) == [trained := trained + passes] * ROWS
        assert program.state == {"verdicts": program.epochs}
        assert program.scheduler.last_epoch == passes * ROWS // (3 if program.grouping else 1)
