"""Every rank copies the student into the teacher, and then resets the student. One rank is late.

It copies the student that the other has reset, so the job holds the trained weights nowhere, and
nobody is told. A refusal before that copy would do. The control has a barrier between the loads.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(job, rank, barrier, has_loaded):
    torch.manual_seed(0)
    student, teacher = nn.Linear(2, 1), nn.Linear(2, 1).requires_grad_(False)
    model, first = nn.ModuleList([student, teacher]), copy.deepcopy(student.state_dict())
    optimizer = torch.optim.SGD(student.parameters(), lr=0.1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job), rank=rank)
    for index in optimizer.steps(range(4)):
        optimizer.zero_grad()
        student(torch.ones(2)).sum().backward()
        optimizer.step()
        if index == 3 and rank == 1 and not CONTROL:  # As when it writes a log.
            forks.wait(has_loaded)
    try:
        teacher.load_state_dict(student.state_dict())
        if CONTROL:
            barrier.wait(30)
        student.load_state_dict(first)
    except paceline.InvalidArgument as error:
        print(f"Rank {rank} is refused: {error}")
    has_loaded.set()
    barrier.wait(30)
    optimizer.refresh()
    learnt = (first["bias"] - teacher.bias).item()
    print(f"Rank {rank}: the job's teacher has learnt {learnt:.2f}, and 0.40 under DDP")
    return abs(learnt - 0.4) < 1e-4


def main():
    results, shared = forks.mp.SimpleQueue(), (forks.mp.Barrier(2), forks.mp.Event())

    def run(job, rank):
        results.put(script(job, rank, *shared))

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*[forks.start(run, job, rank) for rank in range(2)])
    return not (results.get() and results.get())


if __name__ == "__main__":
    conclude(main)
