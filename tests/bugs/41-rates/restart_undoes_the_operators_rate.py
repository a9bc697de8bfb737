"""A worker's restart undoes `paceline lr` if epochs() keeps a LambdaLR that was made below
pt.Optimizer, as in the manual.

The operator lowers the rate from 1 to 0.1. After the worker is killed and started again it trains
at 1, though the job still reports 0.1.
Kind: wrong answer
Needs: ordinary fault
Promise: O37 (docs/cli.md, Changing a running job: a restarted script trains at the new rate) and
  A47 (docs/pytorch.md, rule 6)
Cause: python/paceline/torch/loop/groups.py:Groups.show_job_rates moves the base to the new rate as
  the restart wraps its optimizer, when no scheduler exists yet.
  python/paceline/torch/loop/rates.py:Rates.restore then loads the scheduler's old base_lrs
  unscaled.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, is_first, last_rate):
    model = torch.nn.Linear(1, 1, bias=False)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
        warm_up = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min((step + 1) / 2, 1))
        for epoch in optimizer.epochs("run", 4):
            for _ in optimizer.steps(
                paceline.Pass(f"epoch {epoch}", 30, batch=1), scheduler=warm_up
            ):
                if is_first and epoch == 2 and not verdict.CONTROL:
                    os.kill(os.getpid(), signal.SIGKILL)
                before = model.weight.item()
                model.weight.sum().backward()
                optimizer.step()
                last_rate.value = before - model.weight.item()
            print(
                f"epoch {epoch}: steps of {last_rate.value:.3f}, job's rate "
                f"{worker.tables()['weight'].lr}"
            )
            if epoch == 0:
                paceline.set_lr(0.1, job)


def main(job, _, control):
    last_rate = forks.mp.Value("d", 0)
    forks.start(launch, job, True, last_rate).join()
    forks.finish(forks.start(launch, job, False, last_rate))
    return abs(last_rate.value - 0.1) > 1e-3


verdict.conclude(verdict.on_cluster, main)
