"""A named edit at the top of a daily script over own batches is discarded on the second day.

With --between-passes, a restart after the first of two passes repeats the clamp at its top.
With --stopped, a repeatable edit after a pass is also made where stop_job() cuts that pass short.
The control has the day in the name, or no fault.
Kind: wrong answer
Needs: plain use (a reused name), or an ordinary fault
Promise: docs/pytorch.md, first lines: one process's result, or an error
Cause: python/paceline/torch/state/sequels.py knows a restart only by a named loop after the edit.
"""
# Open: a restart and a new day, or a last clamp and an epoch's, make the same calls.
# Variants: --between-passes --stopped

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job):
    def train(batches, stops=False):
        for at, _ in enumerate(optimizer.steps(batches)):
            (-model.weight.sum()).backward()
            optimizer.step()
            if stops and at == 2:
                optimizer.stop_job()

    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        yield model.weight, optimizer, train


def main(job, scratch, control):
    for run in range(2):
        has_fault = not (run or control)
        with launch(job) as (weight, optimizer, train):
            if "--between-passes" in sys.argv:
                expected = 16
                with optimizer.editing(repeatable=True):
                    weight.data.clamp_(max=1)
                train(paceline.Pass("first", 8, batch=1, fingerprint="data"))
                if has_fault:
                    raise KeyboardInterrupt
                train(paceline.Pass("second", 8, batch=1, fingerprint="data"))
            elif "--stopped" in sys.argv:
                expected = 8
                train(paceline.Pass("first", 8, batch=1, fingerprint="data"), has_fault)
                with optimizer.editing(repeatable=True):
                    weight.data[weight < 6] = 0
            else:
                expected = 12
                with optimizer.editing(f"decay {run}" if control else "decay"):
                    weight.data.mul_(0.5)
                train(range(8))
    got = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"PyTorch: {expected}; the job: {got}")
    return got != expected


verdict.conclude(verdict.on_cluster, main)
