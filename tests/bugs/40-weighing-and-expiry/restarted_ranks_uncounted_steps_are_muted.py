"""A script trains over a list, and then over a DataLoader, with batches of 256 in both. Rank 1
crashes in the first loop, and comes back while rank 0 is in the second. Each of its batches then
weighs 1/257 of a clock instead of a half, with no error.

With --control every step gives its `examples`.
Kind: wrong answer
Needs: an ordinary fault
Promise: docs/pytorch.md: one process's result, through kills
Cause: Weighing._agree (python/paceline/torch/state/weighing.py) lets one script's loops differ in
  kind, and the servers weigh an uncounted step as one example.
"""

# Open: wrong answer.
import contextlib
import time

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

BATCH, STEPS = 256, 4
in_second_loop, caught_up, refused = (forks.mp.Event() for _ in range(3))


def script(job, rank, crashes=False):
    def train(loop):
        loss = -model[0][2 * loop + rank]
        optimizer.backward(loss, examples=BATCH) if verdict.CONTROL else loss.backward()
        optimizer.step()

    model = torch.nn.ParameterList([torch.zeros(4)])
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, f"rank{rank}") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker, rank=rank, workers=2)
        for _ in optimizer.steps([torch.zeros(BATCH)] * STEPS):
            if crashes:
                raise KeyboardInterrupt
            train(0)
        if rank == 1:
            caught_up.set()
        for _ in optimizer.steps(torch.utils.data.DataLoader(range(BATCH * 10_000), BATCH)):
            train(1)
            in_second_loop.set()
            if caught_up.is_set():
                break
            time.sleep(0.02)


def restart(job):
    try:
        script(job, 1)
    except paceline.InvalidArgument as error:
        verdict.need("how many examples" in str(error), error)
        refused.set()
        caught_up.set()


def main(job, scratch, control):
    paceline.set_mode("lockstep", job)
    first = forks.start(script, job, 0)
    forks.finish(forks.start(script, job, 1, True))
    forks.wait(in_second_loop)
    forks.finish(forks.start(restart, job), first)
    weight = paceline.observe(job).read({"0": None})["0"][1] / STEPS
    print(f"each of rank 1's batches weighed {weight:.4f}; refused: {refused.is_set()}")
    return control if refused.is_set() else weight < 0.45


verdict.conclude(verdict.on_patient_cluster, main)
