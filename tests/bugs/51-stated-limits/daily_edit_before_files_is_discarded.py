"""A daily script halves its weight in a named edit, and then trains the new files of a FilePass.
The second day's edit must not be discarded. With no run= it is refused, and with the day as its run
it is made. The control gives run= at once.

Promise: docs/pytorch.md, first lines: one process's result, or an error
"""

import os

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, folder, run):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, run=run)
        with optimizer.editing("decay"):
            model.weight.data.mul_(0.5)
        for _ in optimizer.steps(paceline.FilePass("logs", folder, 1)):
            (-model.weight.sum()).backward()
            optimizer.step()


def main(job, folder, control):
    for day in range(2):
        (file := folder / f"{day}.txt").write_text("".join(f"{day} {n}\n" for n in range(8)))
        os.utime(file, (day, day))
        try:
            launch(job, folder, f"day {day}" if control else "")
        except paceline.InvalidArgument as error:
            verdict.need("Optimizer(..., run=" in str(error), str(error))
            launch(job, folder, f"day {day}")
    weight = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"PyTorch: 12; the job: {weight}")
    return weight != 12


verdict.conclude(verdict.on_patient_cluster, main)
