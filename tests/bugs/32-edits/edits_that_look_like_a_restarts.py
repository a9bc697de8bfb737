"""A named edit at the top of a daily script over own batches is discarded on the second day.

With --between-passes, a restart after the first of two passes repeats the clamp at its top.
The control has the day in the name, or no fault.
Kind: wrong answer
Needs: plain use (a reused name), or an ordinary fault
Promise: docs/pytorch.md, first lines: one process's result, or an error
Cause: python/paceline/torch/state/sequels.py knows a restart only by a named loop after the edit.
"""
# Variants: --between-passes

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job):
    def train(batches):
        for _ in optimizer.steps(batches):
            (-model.weight.sum()).backward()
            optimizer.step()

    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        yield model.weight, optimizer, train


def main(job, scratch, control):
    def script(has_fault, edit):
        with launch(job) as (weight, optimizer, train):
            if "--between-passes" in sys.argv:
                with optimizer.editing(repeatable=True):
                    weight.data.clamp_(max=1)
                train(paceline.Pass("first", 8, batch=1, fingerprint="data"))
                if has_fault:
                    raise KeyboardInterrupt
                train(paceline.Pass("second", 8, batch=1, fingerprint="data"))
            else:
                with optimizer.editing(edit):
                    weight.data.mul_(0.5)
                train(range(8))

    script(not control, "decay")
    try:
        script(False, "decay 1" if control else "decay")
    except paceline.InvalidArgument as error:
        verdict.need("a name of its own" in str(error), str(error))
        script(False, "decay 1")
    expected = 16 if "--between-passes" in sys.argv else 12
    got = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"PyTorch: {expected}; the job: {got}")
    return got != expected


verdict.conclude(verdict.on_cluster, main)
