"""A restarted script with early stopping in a plain `for epoch in range()` sees no progress in the
passes that it skips, and stops for good.

The loss falls in every epoch. Killed in epoch 4 of 8, the script starts again, stops after epoch 2
and ends with no error. With --control it is not killed.
Kind: wrong answer (half of the epochs are untrained, and the best model is chosen wrongly)
Needs: ordinary fault
Promise: A1 and A2 (docs/pytorch.md, first lines): one process's result through kills, or an error.
  Rule 6 states the limit: "decide by validation only here".
Cause: python/paceline/torch/state/course.py:Course.end_loop shows the newest weights after a
  skipped pass (Progress.is_replay). Only a plateau is refused then.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies, refused):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    best, bad = float("inf"), 0
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for epoch in range(8):
                for (item,) in optimizer.steps(
                    paceline.Pass(f"epoch {epoch}", 5, batch=1, fingerprint="data")
                ):
                    if dies and (epoch, item) == (4, 2):
                        os.kill(os.getpid(), signal.SIGKILL)
                    (-model(torch.ones(1))).backward()
                    optimizer.step()
                with torch.no_grad():
                    loss = -model(torch.ones(1)).item()
                best, bad = (loss, 0) if loss < best else (best, bad + 1)
                if bad == 2:
                    print("stopped early after epoch", epoch)
                    break
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()


def main():
    refused = forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        if not verdict.CONTROL:
            forks.start(launch, job, True, refused).join()
        forks.finish(forks.start(launch, job, False, refused))
        got = paceline.observe(job).read({"weight": None})["weight"].item()
    print("PyTorch: 40.0; the job:", got)
    return got != 40 and not refused.is_set()


verdict.conclude(main)
