"""A repeatable edit after a pass is also made where stop_job() cuts that pass short.

With --left, the script leaves its pass and closes, and its restart repeats the clamp at its top.
With --no-block, so does a restart between two passes, of a script with no `with` for its worker.
The control has no fault.
Kind: wrong answer
Promise: docs/pytorch.md, first lines: one process's result, or an error
"""
# Open: a daily script that has ended, or a last clamp before an export, makes the same calls.
# Variants: --left --no-block

import sys

import torch

import paceline
import paceline.torch as pt

import verdict

LEAVES, DIES = "--left" in sys.argv, "--no-block" in sys.argv


def launch(job, has_fault):
    model, worker = torch.nn.Linear(1, 1, bias=False), paceline.connect(job, "trainer")
    torch.nn.init.zeros_(weight := model.weight)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    with optimizer.editing(repeatable=True):
        weight.data.clamp_(max=1)
    for name in "first", "second":
        for at, _ in enumerate(optimizer.steps(paceline.Pass(name, 8, 1, fingerprint="data"))):
            (-weight.sum()).backward()
            optimizer.step()
            if has_fault and at == 2 and LEAVES:
                return worker.close()
            if has_fault and at == 2 and not DIES:
                optimizer.stop_job()
        if has_fault and DIES:
            return None
    with optimizer.editing(repeatable=True):
        weight.data[weight < 6] = 0
    return worker.close()


def main(job, _, control):
    if not control:
        launch(job, True)
    launch(job, False)
    got = paceline.observe(job).read({"weight": None})["weight"].item()
    print("PyTorch: 16; the job:", got)
    return got != 16


verdict.conclude(verdict.on_cluster, main)
