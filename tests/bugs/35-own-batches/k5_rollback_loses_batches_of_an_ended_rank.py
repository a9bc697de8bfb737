"""A rollback would undo the batches of a worker that has ended, so it must be refused and name it.

Two workers in lockstep have 6 and 10 batches of their own, and no ranks, so one ends first. With
--control the rollback comes while both still run.
"""

import tempfile

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, stops, reached, go):
    model = torch.nn.Linear(16, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, f"trainer-{rank}") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for item in optimizer.steps(range(10, 16) if rank else range(10)):
            optimizer.backward(-model.weight[0, item], 1)
            optimizer.step()
            if item % 10 in stops:
                stops.remove(item % 10)
                model.state_dict()  # Waits for the step.
                reached.release()
                go.acquire()


def main():
    saved, reached, go = tempfile.mkdtemp() + "/saved", forks.mp.Semaphore(0), forks.mp.Semaphore(0)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        stops = [{1, 3}] * 2 if verdict.CONTROL else [{1, 8}, {1}]
        ranks = [forks.start(train, job, rank, stops[rank], reached, go) for rank in (0, 1)]
        verdict.need(reached.acquire(timeout=60) and reached.acquire(timeout=60), "two steps")
        paceline.checkpoint(saved, job)
        go.release(), go.release()
        for _ in range(1 + verdict.CONTROL):
            verdict.need(reached.acquire(timeout=60), "more steps")
        if not verdict.CONTROL:
            forks.finish(ranks[1])
        try:
            said = paceline.restore(saved, job, replace=True)
        except paceline.InvalidArgument as refusal:
            said = str(refusal)
            verdict.need("trainer-1" in said and not verdict.CONTROL, said)
        go.release(), go.release()
        forks.finish(*ranks)
        weights = paceline.observe(job).read({"weight": None})["weight"]
    missed = (weights == 0).nonzero()[0].tolist()
    print(f"untrained batches: {missed}\nrestore said: {said}")
    return bool(missed)


verdict.conclude(main)
