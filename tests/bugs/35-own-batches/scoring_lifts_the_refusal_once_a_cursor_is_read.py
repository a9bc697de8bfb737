"""A script reads worker.cursor at its top. It trains passes, scores in steps() after each, and
stops once the score is good. A restart would see later weights, and stop with the second pass half
trained. The scoring loop has no name, so that restart must be refused.

With --control the script does not read the cursor.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies, refused):
    model = torch.nn.ParameterDict({"w": torch.zeros(1)})
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            if not verdict.CONTROL:
                print("the cursor is", worker.cursor)
            for name in "abc":
                shared = paceline.Pass(name, 8, 1, fingerprint="data")
                for at, _ in enumerate(optimizer.steps(shared)):
                    (-model["w"].sum()).backward()
                    if dies and (name, at) == ("b", 4):
                        os.kill(os.getpid(), signal.SIGKILL)
                    optimizer.step()
                for _ in optimizer.steps(range(2)):
                    score = model["w"].item()
                    optimizer.skip()
                if score > 9:
                    break
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need("batches with no name" in str(error), error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        forks.start(launch, job, True, refused).join()
        verdict.need(not refused.is_set(), "the first launch")
        forks.finish(forks.start(launch, job, False, refused))
        steps = paceline.observe(job).read({"w": None})["w"].item()
    print(f"one process takes 16 steps. The job has {steps}, and refused: {refused.is_set()}")
    return steps != 12 or not refused.is_set()


verdict.conclude(main)
