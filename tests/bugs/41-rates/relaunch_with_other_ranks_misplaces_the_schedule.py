"""In epochs(), a relaunch with another number of ranks, as in an elastic restart, puts the
scheduler at the wrong place for the rest of the run. Nothing says so.

The script sizes its decay by $WORLD_SIZE, as the manual asks. One rank trains the first of two
epochs, and two the second. All but its first step then have the rate 0, and count as trained. The
same script with range() in place of epochs() gets the right rates, which is --control.
Kind: wrong answer
Needs: ordinary fault (a kill, and a relaunch with more or fewer ranks)
Promise: A32 and A36 (docs/pytorch.md, rule 4: the scheduler stands "at the batches trained, divided
  by accumulate and workers", and "a restarted script finds its place again")
Cause: epochs() loads the scheduler's saved count of steps, which was made with the old `workers`
  (python/paceline/torch/state/epochs.py:load), and loop/schedule.py adds only the present pass's
  steps to it. Nothing compares `workers` with that of the saved count.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

EPOCHS, ITEMS = 2, 20
REFUSED = 3


def train(job, rank, ranks, control):
    os.environ.update(RANK=str(rank), WORLD_SIZE=str(ranks))
    model = torch.nn.ParameterDict({"rates": torch.zeros(EPOCHS, ITEMS)})
    with paceline.connect(job, f"rank{rank}") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
        steps = EPOCHS * ITEMS / ranks
        decay = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda at: max(1 - at / steps, 0))
        try:
            for epoch in range(EPOCHS) if control else optimizer.epochs("day 1", EPOCHS):
                if epoch == 1 and ranks == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                shared = paceline.Pass(f"epoch {epoch}", ITEMS, 1, fingerprint="data")
                for items in optimizer.steps(shared, scheduler=decay):
                    (-model["rates"][epoch, items].sum()).backward()
                    optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error, flush=True)
            os._exit(REFUSED)


def launch(job, ranks, control):
    processes = [forks.start(train, job, rank, ranks, control) for rank in range(ranks)]
    for each in processes:
        each.join(100)
    return [each.exitcode for each in processes]


def main(job, _, control):
    paceline.set_mode("lockstep", job)
    verdict.need(launch(job, 1, control) == [-signal.SIGKILL], "the first launch is killed")
    if REFUSED in (codes := launch(job, 2, control)):
        return False
    verdict.need(codes == [0, 0], "the second launch ends well")
    rates = paceline.observe(job).read({"rates": None})["rates"][ITEMS:]
    print("the second epoch's rates, which should fall from 0.5:", rates.round(2))
    return abs(rates.mean() - 0.275) > 0.05


verdict.conclude(verdict.on_patient_cluster, main)
