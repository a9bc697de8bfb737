"""Rank 0 waits for a file that rank 1 writes after its slower loop. Its state_dict() must then have
rank 1's steps.

With --control rank 0 calls refresh() after the wait.
"""

import time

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
                time.sleep(0.5)
            optimizer.backward(-model[0][rank], 1)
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
