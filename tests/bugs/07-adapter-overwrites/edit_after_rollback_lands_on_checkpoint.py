"""The job is rolled back while a script validates. Its edit at that epoch's end is then written
onto the checkpoint's weights, before RolledBack is raised. The restart trains on from those, and
skips the edit where it belongs.
"""

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import conclude, on_cluster


def script(job, while_validating):
    model = nn.Linear(1, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    if job:
        optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
    for epoch in optimizer.epochs("run", 3) if job else range(3):
        for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 4, 1)) if job else range(4):
            optimizer.zero_grad()
            (-model.weight.sum()).backward()
            optimizer.step()
        with optimizer.paused() if job else contextlib.nullcontext():
            while_validating(epoch)
        with optimizer.editing() if job else contextlib.nullcontext(), torch.no_grad():
            model.weight.mul_(0.5)
    return model.weight.item()


def main(job, folder, control):
    def operator(epoch):
        if epoch == 0:
            paceline.checkpoint(folder / "saved", job)
        if epoch == 2:
            paceline.restore(folder / "saved", job, replace=True)
            if control:  # It stops before its edit.
                raise paceline.RolledBack("by the script")

    def first_launch():
        try:
            script(job, operator)
        except paceline.RolledBack as error:
            print(f"RolledBack: {error}")
        held = paceline.observe(job).read({"weight": None})["weight"]
        print(f"the checkpoint has 4, and the job {held}")

    forks.finish(forks.start(first_launch))
    expected, seen = script(None, lambda _: None), script(job, lambda _: None)
    print(f"PyTorch: {expected}, Paceline after the restart: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
