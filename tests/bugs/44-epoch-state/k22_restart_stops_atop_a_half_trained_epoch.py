"""A restart validates at the top of a half-trained epoch on later weights, and stops where PyTorch
would have gone on. To validate there must be refused in the first launch, and in the verdict it
must be right.

With --exit-0 the restart ends by sys.exit(0). The control does not crash.
Promise: docs/pytorch.md: if training follows, only a verdict may read the model
Kind: wrong answer
"""
# Variants: --exit-0

import contextlib
import sys

from one_weight import Crash, a_pass, is_refused, is_wrong, launch

import verdict


def train(job, at_top=False, dies=False):
    def is_worse():
        last, state["last"] = state["last"], script.weight.item()
        return state["last"] <= last

    with contextlib.suppress(SystemExit), launch(job) as script:
        for epoch in script.optimizer.epochs("run", 4, state := {"last": -1.0}):
            if at_top and is_worse():
                break
            for (item,) in script.optimizer.steps(a_pass(f"epoch {epoch}", 4)):
                if dies and (epoch, item) == (1, 2):
                    raise Crash
                (script.weight * [3, 3, -4, -4][item]).backward()  # The score dips in each epoch.
                script.optimizer.step()
            if is_worse():
                break
        if "--exit-0" in sys.argv:
            sys.exit(0)


def main(job, scratch, control):
    if not is_refused("after the epoch's last loop", train, job, at_top=True) or is_wrong(job, 0):
        return True
    train(job, dies=not control)
    train(job)
    return is_wrong(job, 8)


verdict.conclude(verdict.on_patient_cluster, main)
