"""With decided_by="any", the others must not wait for a rank 0 that has gone.

One entry of the state has yet to change. With --control every entry changes in each epoch.
"""

import torch

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def train(job, rank):
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job) as worker:
        sgd = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, worker, rank=rank)
        state = {"best": 0.0, "bad": 0}
        for epoch in optimizer.epochs("run", 4, state, decided_by="any"):
            if (rank, epoch) == (0, 3):
                return
            for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 30, batch=1)):
                model.weight.sum().backward()
                optimizer.step()
            state.update(best=model.weight.item(), bad=epoch * CONTROL)


def main():
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        ranks = [forks.start(train, job, rank) for rank in range(2)]
        forks.finish(ranks[0])
        ranks[1].join(60)
        print("the job waits for:", paceline.status(job)["waiting_for"])
        waits = ranks[1].exitcode != 0
        ranks[1].kill()
    return waits


if __name__ == "__main__":
    conclude(main)
