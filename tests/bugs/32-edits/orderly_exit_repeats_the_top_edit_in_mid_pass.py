"""After Ctrl-C and worker.close(), a restart makes the script's first edit again in mid-pass.

Kind: wrong answer
Needs: ordinary fault
Promise: A1, and docs/pytorch.md#edits: a restart's repeatable edit at a script's top is discarded
  "while a later pass or epochs() is unfinished".
Cause: python/paceline/torch/state/sequels.py:Sequels.settle calls end() at close(), which forgets
  the unfinished loop.
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def connect(job, rank=0, workers=1):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    worker, sgd = paceline.connect(job, f"rank {rank}"), torch.optim.SGD(model.parameters(), lr=1)
    return model, worker, pt.Optimizer(sgd, model, worker, rank=rank, workers=workers)


def weight(job):
    with paceline.observe(job) as observer:
        return observer.read({"weight": None})["weight"].item()


def launch(job, is_interrupted):
    model, worker, optimizer = connect(job)
    try:
        with optimizer.editing(repeatable=True):
            model.weight.data.clamp_(max=1)
        for epoch in optimizer.epochs("run", 2):
            data = paceline.Pass(f"epoch {epoch}", 10, batch=1)
            for at, _ in enumerate(optimizer.steps(data)):
                if is_interrupted and (epoch, at) == (1, 7):
                    signal.signal(signal.SIGINT, signal.default_int_handler)
                    os.kill(os.getpid(), signal.SIGINT)
                (-model.weight.sum()).backward()
                optimizer.step()
    except KeyboardInterrupt:
        print("interrupted")
    worker.close()


def main():
    with paceline.local_cluster(1, replicas=1, mode="lockstep") as job:
        if not verdict.CONTROL:
            forks.finish(forks.start(launch, job, True))
        forks.finish(forks.start(launch, job, False))
        got = weight(job)
    print("PyTorch: 20.0; the job:", got)
    return got != 20


verdict.conclude(main)
