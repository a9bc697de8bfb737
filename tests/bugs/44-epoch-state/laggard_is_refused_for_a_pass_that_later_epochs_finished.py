"""A warm-up epochs() trains the first steps of a pass, and the main epochs() go on with that pass.
One worker is paused, and declared dead, at the top of the warm-up's epoch. The other goes on.

When it wakes, it is refused: "epoch 0 of 'warm-up' has trained nothing". But that epoch has
trained, and is finished. The control has no pause.
Kind: needless error
Needs: an ordinary fault (a pause)
Promise: docs/pytorch.md ("A worker whose epoch the others have finished without it gets the job's
  `state`")
Cause: torch/state/course.py:Course._propose calls require_new_data() also if epochs.is_behind().
"""

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, name, at_top, refused):
    model = pt.convert(nn.Sequential(nn.Embedding(8, 1)))
    try:
        with paceline.connect(job, name=name) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for phase, epochs, most in ("warm-up", 1, 2), ("main", 2, None):
                for epoch in optimizer.epochs(phase, epochs):
                    if at_top and most:
                        at_top.set()
                        os.kill(os.getpid(), signal.SIGSTOP)
                    shared = paceline.Pass(f"epoch {epoch}", 8, 1, fingerprint="data")
                    for count, batch in enumerate(optimizer.steps(shared), 1):
                        model(torch.as_tensor(batch)).sum().backward()
                        optimizer.step()
                        if count == most:
                            break
    except paceline.InvalidArgument as error:
        print(f"{name} is refused: {error}")
        refused.set()


def main(_):
    at_top, refused = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=1, silent_timeout=2) as job:
        slow = forks.start(script, job, "slow", None if verdict.CONTROL else at_top, refused)
        if not verdict.CONTROL:
            forks.wait(at_top)
        forks.finish(forks.start(script, job, "fast", None, refused))
        os.kill(slow.pid, signal.SIGCONT)
        forks.finish(slow)
    return refused.is_set()


verdict.conclude(verdict.in_folder, main)
