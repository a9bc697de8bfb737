"""In `epochs()`, one rank has 9 batches and the other 10. With a `OneCycleLR` that each sizes by
its own loader, they would train one round at two rates, and the first would step past its end. One
of them must be refused. With one size for both, as in the control, both must come to the end.

Kind: crash
Needs: plain use
Promise: a known name with other scheduler settings is refused
"""

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def train(job, rank, run, refused):
    model, loader = torch.nn.Linear(1, 1, bias=False), range(10 - rank)
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    steps = len(loader) if run == "own sizes" else 10
    cycle = torch.optim.lr_scheduler.OneCycleLR(sgd, 1, steps, cycle_momentum=False)
    options = {"rank": rank, "workers": 2, "run": run, "resume": False, "scheduler": cycle}
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(sgd, model, worker, **options)
            for _ in optimizer.epochs("run", 1):
                for _ in optimizer.steps(loader):
                    optimizer.backward(model.weight.sum(), 1)
                    optimizer.step()
    except paceline.InvalidArgument as error:
        print(f"rank {rank}: {error}", flush=True)
        verdict.need("began with" in str(error), "the refusal names the settings")
        refused.set()


def is_refused(run):
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        ranks = [forks.start(train, job, rank, run, refused) for rank in (0, 1)]
        if run == "one size":
            forks.finish(*ranks)
        else:
            refused.wait(60)
            for rank in ranks:  # The other one waits for it.
                rank.kill()
    return refused.is_set()


def main():
    return not (verdict.CONTROL or is_refused("own sizes")) or is_refused("one size")


verdict.conclude(main)
