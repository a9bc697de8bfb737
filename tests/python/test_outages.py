"""P5: in an outage, each call that takes a timeout ends by it and names what the job lacks."""

import inspect
import os
import signal
import sys
import threading
import time
import uuid
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
import torch

import paceline
import paceline.torch as pt

TIMEOUT = 10
KEYS = range(100)  # Of both shards.
ROWS = {"t": (KEYS, [[1]] * len(KEYS))}
# By the call's name. Each prepares while the job is well, yields, and then makes the call.
CASES = {}
# These may also answer.
NEED_NO_SHARD = {
    "paceline.Observer.table",
    "paceline.Observer.tables",
    "paceline.Snapshot.table",
    "paceline.Worker.table",
    "paceline.Worker.tables",
    "paceline.Worker.steps after 2 of 2 own_batches",
    "paceline.Worker.steps after 2 of 2 items",
    "paceline.Worker.steps after 2 of 2 lines",
    "paceline.Follower.wait",
    "paceline.torch.Follower.refresh",
    "paceline.torch.Optimizer.paused at its end",
}
NEED_ONLY_SHARDS = {"paceline.Snapshot.keys", "paceline.Snapshot.read", "paceline.Step.read"}


def case(name):
    return partial(CASES.__setitem__, name)


def plain(name, prepare, *arguments, **options):
    @case(name)
    def _(job):
        call = getattr(prepare(job), name.rpartition(".")[2])
        yield
        result = call(*arguments, **options, timeout=TIMEOUT)
        if hasattr(result, "__enter__"):
            result.__enter__()


def of_job(name, *arguments, **options):
    @case(f"paceline.{name}")
    def _(job):
        yield
        getattr(paceline, name)(*arguments, job=job, **options, timeout=TIMEOUT)


def with_unsaved_step(name, call):
    @case(name)
    def _(job):
        worker = paceline.connect(job)
        step = worker.begin()
        yield
        call(worker, step.push(ROWS))


def make_model():
    return pt.convert(torch.nn.Sequential(torch.nn.Embedding(100, 2), torch.nn.Linear(2, 1)))


def trainer(job):
    """Its optimizer, and what trains one batch."""
    model, worker = make_model(), paceline.connect(job, uuid.uuid4().hex)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)

    def train(_):
        optimizer.backward(model(torch.tensor(KEYS)).mean(), 1)
        optimizer.step()

    return optimizer, train


def pusher(job):
    return paceline.connect(job), lambda turn: turn[0].push(ROWS)


def snapshot(job):
    return paceline.observe(job).snapshot(may_be_older=True)


def loop(name, prepare, make_batches, before):
    @case(f"{name} after {before} of 2 {make_batches.__name__}")
    def _(job):
        owner, train = prepare(job)
        batches = iter(owner.steps(make_batches(f"{name} {before}"), timeout=TIMEOUT))
        for _ in range(before):
            if ticket := train(next(batches)):
                ticket.wait(120)
        yield
        for batch in batches:
            train(batch)


def own_batches(_):
    return range(2)


def items(name):
    return paceline.Pass(f"items {name}", 2, batch=1)


def lines(name):
    return paceline.FilePass(f"lines {name}", "lines.txt", batch=1)


for make_batches in own_batches, items, lines:
    for before in range(3):
        loop("paceline.Worker.steps", pusher, make_batches, before)
        loop("paceline.torch.Optimizer.steps", trainer, make_batches, before)

of_job("admit", "a pass", "lines.txt")
of_job("checkpoint", "other")
of_job("connect")
of_job("drop_table", "spare")
of_job("exclude", "a pass")
of_job("export", "model.safetensors")
of_job("follow")
of_job("list_tables")
of_job("reshard", 3)
of_job("restore", "saved", replace=True)
of_job("retire", "a pass")
of_job("set_lr", 0.5)
of_job("set_mode", 3)
of_job("set_table", "spare", min_count=2)
plain("paceline.Follower.wait", paceline.follow)
plain("paceline.Observer.read", paceline.observe, {"t": KEYS})
plain("paceline.Observer.snapshot", paceline.observe)
plain("paceline.Observer.table", paceline.observe, "t")
plain("paceline.Observer.tables", paceline.observe)
plain("paceline.Snapshot.keys", snapshot, "t")
plain("paceline.Snapshot.read", snapshot, {"t": KEYS})
plain("paceline.Snapshot.table", snapshot, "t")
plain("paceline.Step.read", lambda job: paceline.connect(job).begin(), {"t": KEYS})
plain("paceline.Worker.assign", paceline.connect, ROWS)
plain("paceline.Worker.barrier", paceline.connect, "meeting", 1)
plain("paceline.Worker.close", paceline.connect)
plain("paceline.Worker.dense", paceline.connect, "new dense", 1)
plain("paceline.Worker.erase", paceline.connect, "t", KEYS)
plain("paceline.Worker.sparse", paceline.connect, "new sparse", 1)
plain("paceline.Worker.stop_job", paceline.connect)
plain("paceline.Worker.table", paceline.connect, "t")
plain("paceline.Worker.tables", paceline.connect)
plain("paceline.torch.Follower.refresh", lambda job: pt.follow(make_model(), job))
plain("paceline.torch.Optimizer.refresh", lambda job: trainer(job)[0])
plain("paceline.torch.Optimizer.stop_job", lambda job: trainer(job)[0])
plain("paceline.torch.Scorer.refresh", lambda job: pt.attach(make_model(), job))
plain("paceline.torch.Scorer.snapshot", lambda job: pt.attach(make_model(), job))
with_unsaved_step("paceline.Ticket.wait", lambda _, ticket: ticket.wait(TIMEOUT))
with_unsaved_step("paceline.Worker.paused", lambda worker, _: worker.paused(TIMEOUT).__enter__())


@case("paceline.Worker.begin")
def _(job):
    worker = paceline.connect(job)
    yield
    while True:
        worker.begin(TIMEOUT).push(ROWS)


@case("paceline.promote")
def _(job):
    paceline.export("good.safetensors", job)
    yield
    paceline.promote("good.safetensors", job, timeout=TIMEOUT)


@case("paceline.torch.follow")
def _(job):
    model = make_model()
    yield
    pt.follow(model, job, timeout=TIMEOUT)


def after_training(name, call):
    @case(name)
    def _(job):
        optimizer, train = trainer(job)
        for batch in optimizer.steps(range(2)):
            train(batch)
        yield
        call(optimizer)


after_training(
    "paceline.torch.Optimizer.epochs", lambda it: list(it.epochs("first", 2, timeout=TIMEOUT))
)
after_training("paceline.Worker.close with a model", lambda it: it.worker.close(TIMEOUT))
after_training(
    "paceline.export with a model", lambda it: paceline.export("m", it.worker.job, timeout=TIMEOUT)
)


@case("paceline.torch.Optimizer.epochs at the end of one")
def _(job):
    optimizer, train = trainer(job)
    for epoch in optimizer.epochs("second", 2, timeout=TIMEOUT):
        for batch in optimizer.steps(items(f"epoch {epoch}")):
            train(batch)
        yield


@case("paceline.torch.Optimizer.paused")
def _(job):
    optimizer, train = trainer(job)
    batches = iter(optimizer.steps(range(2)))
    train(next(batches))
    next(batches)
    yield
    optimizer.paused(TIMEOUT).__enter__()


@case("paceline.torch.Optimizer.paused at its end")
def _(job):
    optimizer, train = trainer(job)
    for _ in optimizer.epochs("third", 1):
        for batch in optimizer.steps(items("validated")):
            train(batch)
        with optimizer.paused(TIMEOUT):
            yield
        return


def public_functions():
    for module in paceline, pt:
        for name in module.__all__:
            public = getattr(module, name)
            yield f"{module.__name__}.{name}", public
            for method in dir(public) if inspect.isclass(public) else ():
                if not method.startswith("_"):
                    yield f"{module.__name__}.{name}.{method}", getattr(public, method)


def test_every_call_with_a_timeout_has_a_case():
    assert {name.split()[0] for name in CASES} | {"paceline.local_cluster"} == {
        name
        for name, function in public_functions()
        if inspect.isfunction(function) and "timeout" in inspect.signature(function).parameters
    }


class Caller(threading.Thread):
    """A worker is for one thread, so each case has its own."""

    def __init__(self, name, job, outage):
        super().__init__(name=name, daemon=True)
        self.stages, self.outage, self.is_ready = CASES[name](job), outage, threading.Event()
        self.outcome = "it still waits"
        self.start()
        assert self.is_ready.wait(120), name

    def run(self):
        next(self.stages)
        self.kept = dict(inspect.getgeneratorlocals(self.stages))  # A dropped worker would leave.
        self.is_ready.set()
        self.outage.wait()
        try:
            self.outcome = next(self.stages, None)
        except Exception as error:
            self.outcome = error

    def has_blamed(self, cause):
        if self.outcome is None:
            return self.name in NEED_NO_SHARD or (
                cause != "shard 1" and self.name in NEED_ONLY_SHARDS
            )
        return isinstance(self.outcome, paceline.Unavailable) and cause in str(self.outcome)


@contextmanager
def frozen(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def write_lines():
    Path("lines.txt").write_text("a\nb\n")
    os.utime("lines.txt", (time.time() - 3600,) * 2)


def try_every_call(job, cause):
    write_lines()
    with paceline.connect(job) as worker:
        worker.sparse("t", 1, values=ROWS["t"])
        worker.sparse("spare", 1)
    paceline.checkpoint("saved", job)
    outage = threading.Event()
    callers = [Caller(name, job, outage) for name in CASES]
    nodes = paceline.status(job)["nodes"]
    with frozen([it for it in nodes if cause in (it["role"], f"shard {it['shard']}")]):
        outage.set()
        end = time.monotonic() + 2 * TIMEOUT
        for caller in callers:
            caller.join(max(end - time.monotonic(), 0))
        for caller in callers:
            if not caller.has_blamed(cause):
                print(f"{caller.name}: {caller.outcome!r}", flush=True)
    os._exit(0)  # Some calls may never end.


@pytest.mark.parametrize("cause", ["shard 1", "coordinator"])
def test_every_call_ends_by_its_timeout_and_names_the_cause(up, tmp_path, cause):
    cluster = up(patient=True, shards=2, mode="async")
    cluster.run("set", "idle_timeout=120")
    process = cluster.python(__file__, cluster.job, cause, cwd=tmp_path)
    assert (process.communicate()[0], process.returncode) == ("", 0)


def test_the_end_of_a_pass_over_files_spends_its_timeout_once(up, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_lines()
    cluster = up(patient=True, shards=1, replicas=1)
    with cluster.connect("w") as worker:
        batches = worker.steps(lines("only"), timeout=TIMEOUT)
        for _ in range(2):
            next(batches)[0].push().wait()
        worker._survey = survey = Mock(wraps=worker._survey)
        coordinators = [it for it in cluster.status()["nodes"] if it["role"] == "coordinator"]
        with frozen(coordinators), pytest.raises(paceline.Unavailable):
            next(batches)
    assert survey.call_count == 1


def test_a_wait_names_the_shard_while_the_coordinator_is_replaced(up):
    cluster = up(patient=True, shards=2)
    with cluster.connect("w") as worker:
        worker.sparse("t", 1)
        step, nodes = worker.begin(), cluster.status()["nodes"]
        with frozen([it for it in nodes if it["shard"] == 1][:2]):
            ticket = step.push(ROWS)

            def names_the_shard():
                with pytest.raises(paceline.Unavailable) as error:
                    ticket.wait(0.02)
                return "shard 1 has no majority" in str(error.value)

            assert any(names_the_shard() for _ in range(3000))
            active = next(it for it in nodes if it["role"] == "coordinator" and it["leader"])
            os.kill(active["pid"], signal.SIGKILL)
            assert all(names_the_shard() for _ in range(200))


if __name__ == "__main__":
    try_every_call(*sys.argv[1:])
