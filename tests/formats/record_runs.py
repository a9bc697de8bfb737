"""Stores jobs of release 0.9.0's PyTorch adapter. Run it with that release's Python:

    python tests/formats/record_runs.py tests/formats/adapter-0.9.0.tar.xz

Each function in STORIES leaves a job as a script of that release would. The archive has a
checkpoint of each job, with the model's state_dict() beside it, and in STORY-optimizer.pt the
optimizer's state_dict() if the story has returned one.
"""

import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
from adapter_story import BATCH, ITEMS, RATE, Model, decaying, halve, loss_of, pass_of, sgd, train
from record_adapter import Crash, crash_after

import paceline
import paceline.torch as pt


def adagrad(model):
    return torch.optim.Adagrad(model.parameters(), RATE)


@contextlib.contextmanager
def launch(job, make=sgd, **options):
    model = pt.convert(Model())
    with contextlib.suppress(Crash), paceline.connect(job, "w") as worker:
        yield model, pt.Optimizer(make(model), model, worker, **options)


def set_rate(job, rate):
    command = [Path(sys.executable).with_name("paceline"), "lr", str(rate), "--job", job]
    subprocess.run(command, check=True)


def half_pass(job):
    """Adagrad has trained "day 1", and two steps of "day 2"."""
    with launch(job, adagrad) as (model, optimizer):
        train(model, optimizer, optimizer.steps(pass_of("day 1")))
        train(model, optimizer, crash_after(2, optimizer, pass_of("day 2")))


def half_pass_with_a_scheduler(job, **options):
    with launch(job, **options) as (model, optimizer):
        decay = decaying(optimizer)
        train(model, optimizer, optimizer.steps(pass_of("day 1")), decay)
        train(model, optimizer, crash_after(2, optimizer, pass_of("day 2")), decay)


def half_pass_of_a_named_schedule(job):
    half_pass_with_a_scheduler(job, schedule="january")


def amid_epochs(job, crashes_in=2):
    """Adagrad's rate falls with each epoch. It crashes after two steps of the third."""
    with launch(job, adagrad) as (model, optimizer):
        decay, state = decaying(optimizer), {"losses": [], "best": torch.zeros(2)}
        for epoch in optimizer.epochs("run", 4, state):
            steps = 2 if epoch == crashes_in else None
            train(model, optimizer, crash_after(steps, optimizer, pass_of(f"run {epoch}")))
            with torch.no_grad():
                state["losses"].append(loss_of(model, range(ITEMS)).item())
            state["best"] += 1
            decay.step()


def finished_epochs(job):
    amid_epochs(job, crashes_in=None)


def edits_and_cursors(job):
    """After "day 1" come a named edit, a repeatable one, and three of the worker's own batches."""
    with launch(job) as (model, optimizer):
        train(model, optimizer, optimizer.steps(pass_of("day 1")))
        with optimizer.editing("halve"):
            halve(model)
        with optimizer.editing(repeatable=True):
            model.top.bias.data.clamp_(-0.1, 0.1)
        batches = torch.arange(ITEMS).split(BATCH)
        for index, batch in enumerate(crash_after(3, optimizer, batches)):
            loss_of(model, batch).backward()
            optimizer.step(cursor=b"batch %d" % (index + 1))


def edit_amid_epochs(job):
    """It crashes after the second epoch's edit, before that epoch has ended."""
    with launch(job) as (model, optimizer):
        for epoch in optimizer.epochs("run", 3):
            train(model, optimizer, optimizer.steps(pass_of(f"run {epoch}")))
            with optimizer.editing(f"halve {epoch}"):
                halve(model)
            if epoch == 1:
                raise Crash


def operators_rate(job):
    """`paceline lr` has halved the rate after "day 1". Two steps of "day 2" have followed."""
    with launch(job) as (model, optimizer):
        train(model, optimizer, optimizer.steps(pass_of("day 1")))
        set_rate(job, RATE / 2)
        train(model, optimizer, crash_after(2, optimizer, pass_of("day 2")))
    return optimizer.state_dict()


STORIES = [
    half_pass,
    half_pass_with_a_scheduler,
    half_pass_of_a_named_schedule,
    amid_epochs,
    finished_epochs,
    edits_and_cursors,
    edit_amid_epochs,
    operators_rate,
]


def record(story, folder):
    with paceline.local_cluster(1, replicas=1, spares=0, mode="lockstep") as job:
        if saved := story(job):
            torch.save(saved, folder / f"{story.__name__}-optimizer.pt")
        paceline.checkpoint(folder / story.__name__, job)
        paceline.export(export := folder / f"{story.__name__}.safetensors", job)
    pt.load(model := Model(), export)
    export.unlink()
    torch.save(dict(model.state_dict()), folder / f"{story.__name__}.pt")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        for each in STORIES:
            record(each, Path(scratch))
        anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
        packing = "-I", "xz -9", "-cf", sys.argv[1], "-C", scratch, "."
        subprocess.run(["tar", *anonymous, *packing], check=True)
