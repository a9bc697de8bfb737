"""A job's only worker, which has no name, is killed and restarted 2 s later. Its ended process must
not halve its weight in async, nor with --adapter count as company. The control restarts after 12 s.

Promise: docs/modes.md, that a job's only worker trains as in lockstep.
"""

# Variants: --adapter
import os
import signal
import sys
import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

STEPS = 200


def plain(job, dies):
    with paceline.connect(job) as worker:
        table = worker.dense("w", 1, optimizer=paceline.SGD(1.0), reduce="mean")
        for step, items in worker.steps(paceline.Pass("p", 10 * STEPS, 10, fingerprint="x")):
            step.read({table: None})
            time.sleep(0.01)
            ticket = step.push({table: [-len(items)]}, examples=len(items))
            if dies and items[0] == 100:
                ticket.wait()
                os.kill(os.getpid(), signal.SIGKILL)


def adapter(job, dies):
    model = torch.nn.Linear(1, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        for number in optimizer.steps(range(20), resumes_itself=True):
            if dies and number == 10:
                os.kill(os.getpid(), signal.SIGKILL)
            model(torch.ones(1)).mean().backward()
            optimizer.step()


def main():
    script, mode = (adapter, "auto") if "--adapter" in sys.argv else (plain, "async")
    with paceline.local_cluster(1, replicas=1, mode=mode) as job:
        first = forks.start(script, job, True)
        first.join()
        verdict.need(first.exitcode == -signal.SIGKILL, "the first launch is killed")
        time.sleep(12 if verdict.CONTROL else 2)
        try:
            script(job, False)
        except paceline.InvalidArgument as error:
            print("the restart is refused:", error)
            return True
        if script is adapter:
            return False
        moved = paceline.observe(job).read({"w": None})["w"][0]
        print(f"{STEPS} steps of 1 have moved the weight by {moved:.1f}")
        return abs(moved - STEPS) > 5


verdict.conclude(main)
