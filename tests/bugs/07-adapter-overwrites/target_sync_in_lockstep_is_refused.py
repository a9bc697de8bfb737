"""Two ranks in lockstep copy the online network into a target network every fourth step.

As in PyTorch's DQN tutorial, the target is only left out of the optimizer and called under
no_grad(). Its converted table counts as trained, so the later rank is refused. With --pass it is
frozen, but passes of nine batches leave the ranks' counts unequal. The control has neither.
"""

# Variants: --pass

import sys
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude

IN_PASSES = "--pass" in sys.argv


def script(worker, rank):
    torch.manual_seed(0)
    model = nn.ModuleList(nn.Sequential(nn.Embedding(2, 2), nn.Linear(2, 1)) for _ in range(2))
    (online, target), ids, count = pt.convert(model), torch.arange(2), 0
    if CONTROL or IN_PASSES:
        target.requires_grad_(False)
    optimizer = torch.optim.SGD(online.parameters(), lr=0.01)
    optimizer = pt.Optimizer(optimizer, model, worker, rank=rank)
    for epoch in range(6):
        is_pass = IN_PASSES and not CONTROL
        for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 9, 1) if is_pass else range(5)):
            optimizer.zero_grad()
            with torch.no_grad():
                wanted = 1 + 0.5 * target(ids)
            (online(ids) - wanted).square().mean().backward()
            optimizer.step()
            if (count := count + 1) % 4 == 0:
                time.sleep(0.1 * rank)
                target.load_state_dict(online.state_dict())


def main():
    refusals = forks.mp.SimpleQueue()

    def run(job, rank):
        try:
            with paceline.connect(job) as worker:
                script(worker, rank)
        except paceline.InvalidArgument as error:
            refusals.put(f"rank {rank}: {error}")

    with paceline.local_cluster(1, replicas=1, min_workers=2, mode="lockstep") as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    refusal = None if refusals.empty() else refusals.get()
    print(refusal or "both ranks have trained to the end")
    return refusal is not None


if __name__ == "__main__":
    conclude(main)
