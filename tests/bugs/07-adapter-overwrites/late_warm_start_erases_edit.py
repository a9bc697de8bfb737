"""Fine-tuning on two ranks: each loads the pretrained weights, and then zeroes the head in
editing(). Rank 1 is a little slower. Its load puts the pretrained head back over rank 0's edit,
and its own edit is then skipped as a repeat, so the job silently trains from the old head.
In the control the ranks wait for each other after the load.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, together, edited, head):
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1))
    pretrained = {name: torch.full_like(it, 7.0) for name, it in model.state_dict().items()}
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1e-6), model, worker, rank=rank)
    together.wait(90)
    if rank == 1 and not CONTROL:
        wait(edited[0])
    model.load_state_dict(pretrained)
    if CONTROL:
        together.wait(90)
    with optimizer.editing(), torch.no_grad():
        model[1].weight.zero_()
    edited[rank].set()
    wait(edited[1])  # As while a DataLoader starts, or at a barrier before the training.
    for batch in optimizer.steps([torch.ones(2, 4)] * 3):
        optimizer.zero_grad()
        model(batch).mean().backward()
        optimizer.step()
    head.value = model[1].weight[0, 0].item()
    worker.close()


def main(home):
    together, edited, head = mp.Barrier(2), [mp.Event(), mp.Event()], mp.Value("d")
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        finish(*[start(trainer, job, rank, together, edited, head) for rank in range(2)])
    print(f"expected: a head near 0, as under DDP\nseen: {head.value}")
    return abs(head.value) > 0.1


if __name__ == "__main__":
    conclude(in_folder, main)
