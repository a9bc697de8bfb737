"""What every source with a cursor must get through.

`add(first, end)` brings those ids. `source` is the text of a program that defines `the_pass`, with
batches of 7, and `ids_of(batch)`.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

import torch

import paceline
import paceline.torch as pt

_DOOMED = """
import os, signal
with paceline.connect(name="a", timeout=60) as worker:
    seen = worker.sparse("seen", 1)
    for count, (step, batch) in enumerate(worker.steps(the_pass)):
        if count == 3:
            os.kill(os.getpid(), signal.SIGKILL)
        step.push({seen: (ids_of(batch), [1.0] * len(batch))})
"""


def _defined_by(source):
    names = {}
    exec(source, names)
    return names["the_pass"], names["ids_of"]


def counts_after_a_kill_and_a_rollback(cluster, source, add, saved):
    """How often each of 300 ids was trained."""
    the_pass, ids_of = _defined_by(source)

    def work(name, most=None):
        with cluster.connect(name) as worker:
            seen = worker.sparse("seen", 1)
            for count, (step, batch) in enumerate(worker.steps(the_pass), 1):
                step.push({seen: (ids_of(batch), [1.0] * len(batch))})
                if count == most:
                    break

    def fleet():
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(work, "abc", [None, None, 2]))

    add(0, 100)
    with cluster.python("-c", source + _DOOMED) as doomed:
        assert doomed.wait() == -signal.SIGKILL
    work("a", 2)
    paceline.checkpoint(saved, cluster.job)
    add(100, 200)
    fleet()
    paceline.restore(saved, cluster.job, replace=True)
    add(200, 300)
    fleet()
    return cluster.observe("seen", range(300)).ravel().tolist()


def counts_through_the_adapter(cluster, source, add, saved):
    """How often each of 60 ids was trained, with a rollback in mid-loop."""
    the_pass, ids_of = _defined_by(source)
    seen = torch.nn.Embedding.from_pretrained(torch.zeros(60, 1), freeze=False)
    model = pt.convert(torch.nn.Sequential(seen))
    add(0, 30)
    with cluster.connect("a") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)

        def train(rollback_after=None):
            for count, batch in enumerate(optimizer.steps(the_pass), 1):
                optimizer.zero_grad()
                (-model(torch.tensor(ids_of(batch))).sum()).backward()
                optimizer.step()
                if count == rollback_after:
                    paceline.restore(saved, cluster.job, replace=True)

        train()
        paceline.checkpoint(saved, cluster.job)
        add(30, 60)
        train(rollback_after=3)
        with torch.no_grad():
            return model(torch.arange(60)).ravel().tolist()


ALL = counts_after_a_kill_and_a_rollback, counts_through_the_adapter
