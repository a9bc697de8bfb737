"""In lockstep `epochs()`, rank 0 has 9 batches of its own and rank 1 has 10. The schedule must not
go back a step at each epoch's end. With --control both ranks have 10 batches.

Kind: wrong answer
Needs: plain use
Promise: one process's result on the joined batches
"""

import torch

import paceline
import paceline.torch as pt

import forks
import verdict

EPOCHS = 4


def train(job, rank, firsts, refused):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(
                torch.optim.SGD(model.parameters(), lr=1),
                model,
                worker,
                rank=rank,
                workers=2,
                resume=False,
            )
            decay = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 40)
            for epoch in optimizer.epochs("run", EPOCHS, timeout=30):
                for item in optimizer.steps(
                    range(10 if rank or verdict.CONTROL else 9), scheduler=decay
                ):
                    if item == 0:
                        firsts[rank][epoch] = optimizer.param_groups[0]["lr"]
                    optimizer.backward(-model.weight.sum(), 1)
                    optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main():
    firsts, refused = [forks.mp.Array("d", EPOCHS) for _ in range(2)], forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        ranks = [forks.start(train, job, rank, firsts, refused) for rank in (0, 1)]
        for rank in ranks:
            rank.join(60)
        if refused.is_set():
            return True
        forks.finish(*ranks)
        got = paceline.observe(job).read({"weight": None})["weight"].item()
    print(
        f"PyTorch: 20.5; the job: {got:.3f}. Each epoch's first rates: {firsts[0][:]} and "
        f"{firsts[1][:]}"
    )
    return abs(got - 20.5) > 1e-3


verdict.conclude(main)
