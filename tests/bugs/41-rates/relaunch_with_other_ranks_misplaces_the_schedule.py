"""In epochs(), a relaunch has another number of ranks, as in an elastic restart. The script sizes
its decay by $WORLD_SIZE, so the saved count of steps would put it in the wrong place. It must be
refused. With `workers=` as it began, which is all that the control tries, it goes on rightly.

Kind: wrong answer
Needs: ordinary fault (a kill, and a relaunch with more or fewer ranks)
Promise: a scheduler's position is the run's steps, divided by `workers`, and more workers may join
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


def train(job, rank, ranks, workers):
    os.environ.update(RANK=str(rank), WORLD_SIZE=str(ranks))
    model = torch.nn.ParameterDict({"rates": torch.zeros(EPOCHS, ITEMS)})
    with paceline.connect(job, f"rank{rank}") as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum", workers=workers)
        steps = EPOCHS * ITEMS / (workers or ranks)
        decay = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda at: max(1 - at / steps, 0))
        try:
            for epoch in optimizer.epochs("day 1", EPOCHS):
                if epoch == 1 and ranks == 1:
                    os.kill(os.getpid(), signal.SIGKILL)
                shared = paceline.Pass(f"epoch {epoch}", ITEMS, 1, fingerprint="data")
                for items in optimizer.steps(shared, scheduler=decay):
                    (-model["rates"][epoch, items].sum()).backward()
                    optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error, flush=True)
            verdict.need("Optimizer(workers=)" in str(error), error)
            os._exit(REFUSED)


def launch(job, ranks, workers=None):
    processes = [forks.start(train, job, rank, ranks, workers) for rank in range(ranks)]
    for each in processes:
        each.join(100)
    return [each.exitcode for each in processes]


def main(job, _, control):
    paceline.set_mode("lockstep", job)
    verdict.need(launch(job, 1) == [-signal.SIGKILL], "the first launch is killed")
    if not control and launch(job, 2) != [REFUSED] * 2:
        return True
    verdict.need(launch(job, 2, workers=1) == [0, 0], "the last launch ends well")
    rates = paceline.observe(job).read({"rates": None})["rates"][ITEMS:]
    print("the second epoch's rates, which should fall from 0.5:", rates.round(2))
    return abs(rates.mean() - 0.275) > 0.05


verdict.conclude(verdict.on_patient_cluster, main)
