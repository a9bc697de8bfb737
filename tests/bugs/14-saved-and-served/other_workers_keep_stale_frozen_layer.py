"""Rank 0 overwrites a layer that is not in the optimizer, by load_state_dict() or editing(). The
job, its exports and its followers have the new layer, but the other workers silently compute all
steps of their next loop with the old one.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder


def join(job, rank):
    model, worker = (
        nn.ModuleDict({"encoder": nn.Linear(1, 1), "top": nn.Linear(1, 1)}),
        paceline.connect(job),
    )
    model["encoder"].requires_grad_(False)
    trained = [it for it in model.parameters() if it.requires_grad or CONTROL]
    return model, worker, pt.Optimizer(torch.optim.SGD(trained, lr=0.1), model, worker, rank=rank)


def trainer(job, rank, together, results):
    model, worker, optimizer = join(job, rank)
    together.wait(90)
    if rank == 0:  # A pretrained encoder, before the job's first step.
        model["encoder"].load_state_dict({"weight": torch.tensor([[7.0]]), "bias": torch.zeros(1)})
    together.wait(90)
    used = set()
    for batch in optimizer.steps([torch.ones(1)] * 20):
        optimizer.zero_grad()
        encoded = model["encoder"](batch)
        used.add(round(encoded.item(), 3))
        model["top"](encoded).sum().backward()
        optimizer.step()
    worker.close()
    results.put((rank, sorted(used)))


def main(home):
    together, results = mp.Barrier(2), mp.Queue()
    with paceline.local_cluster(1, min_workers=2, mode="lockstep") as job:
        finish(*[start(trainer, job, rank, together, results) for rank in range(2)])
        held = paceline.observe(job).read({"encoder.weight": None})["encoder.weight"].item()
    seen = dict(sorted(results.get(timeout=10) for _ in range(2)))
    print(f"expected: every step computes with the job's encoder, {held}\nseen, by rank: {seen}")
    return any(used != [held] for used in seen.values())


if __name__ == "__main__":
    conclude(in_folder, main)
