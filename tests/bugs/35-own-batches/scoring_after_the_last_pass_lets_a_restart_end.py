"""A script trains two passes and scores in steps(). If the score is poor, it goes on with its own
batches and a cursor, and crashes amid those. The restart scores later weights, and ends well.

With --control it does not crash.
Kind: lost data, in silence
Promise: docs/pytorch.md: one process's result, through kills
Cause: SkippedPasses.close_loop takes the scoring loop for one that skips all before its cursor.
"""

# Open: the two loops make the same calls.
import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, crashes):
    model = torch.nn.ParameterDict({"w": torch.zeros(1)})
    ends = contextlib.suppress(MemoryError, paceline.InvalidArgument)
    with ends, paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        done = int(worker.cursor or 0)
        for name in "ab":
            for _ in optimizer.steps(paceline.Pass(name, 2, 1, fingerprint="data")):
                (-model["w"].sum()).backward()
                optimizer.step()
        for _ in optimizer.steps(range(2)):
            score = model["w"].item()
            optimizer.skip()
        if score < 5:
            for at in optimizer.steps(range(done, 8)):
                if crashes and at == 4:
                    raise MemoryError
                (-model["w"].sum()).backward()
                optimizer.step(cursor=b"%d" % (at + 1))
        worker.close()
        return True
    return False


def main(job, scratch, control):
    launch(job, crashes=not control)
    has_ended_well = launch(job, crashes=False)
    steps = paceline.observe(job).read({"w": None})["w"].item()
    print(f"one process takes 12 steps. The job has {steps}, and ended well: {has_ended_well}")
    return steps != 12 and has_ended_well


verdict.conclude(verdict.on_patient_cluster, main)
