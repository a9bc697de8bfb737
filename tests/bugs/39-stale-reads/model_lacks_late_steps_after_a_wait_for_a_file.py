"""Rank 0 waits for a file that rank 1 writes after its loop. Its state_dict() then lacks all of
rank 1's steps.

With --control rank 0 calls refresh() after the wait.
Kind: wrong answer
Needs: plain use (own batches outside epochs())
Promise: docs/pytorch.md: one process's result
Cause: the model moves on after a loop only at a barrier or collective that the adapter sees.
"""

# Open: wrong answer.
import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder, rank):
    model = torch.nn.ParameterList([torch.zeros(2)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker, rank=rank, workers=2)
        for _ in optimizer.steps(range(3)):
            if rank == 1:
                verdict.wait_until((folder / "ended 0").exists, "rank 0 ends its loop")
            (-model[0][rank]).backward()
            optimizer.step()
        (folder / f"ended {rank}").touch()
        if rank == 0:
            verdict.wait_until((folder / "ended 1").exists, "rank 1 ends its loop")
            if verdict.CONTROL:
                optimizer.refresh()
            torch.save(model.state_dict()["0"].tolist(), folder / "weights")


def main(job, scratch, control):
    paceline.set_mode("async", job)
    forks.finish(*[forks.start(script, job, scratch, rank) for rank in range(2)])
    weights = torch.load(scratch / "weights")
    print("the ranks' weights are", weights)
    return not all(weights)


verdict.conclude(verdict.on_patient_cluster, main)
