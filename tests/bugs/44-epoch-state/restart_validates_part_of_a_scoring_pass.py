"""An epoch validates over a Pass with skip(). A restart amid that would score only the rest, so the
first launch must be refused. Over the data itself, a restart must score all of it again.

With --after, the crash comes after the scoring. The control has none.
Promise: docs/pytorch.md: an unfinished verdict runs again, on the same weights
Kind: wrong answer
"""
# Variants: --after

import sys

import torch
from one_weight import Crash, a_pass, is_refused, launch

import verdict


def train(job, over_a_pass=False, dies_at=None):
    with launch(job) as script:
        for epoch in script.optimizer.epochs("day", 3, state := {"losses": []}):
            script.train_pass(f"train {epoch}")
            loss, scoring = 0.0, script.optimizer.steps(a_pass(f"valid {epoch}", 4))
            for at, _ in enumerate(scoring if over_a_pass else range(4)):
                with torch.no_grad():
                    loss += script.model().item()
                if over_a_pass:
                    script.optimizer.skip()
                if (epoch, at) == (1, dies_at):
                    raise Crash
            state["losses"].append(loss)
    return state["losses"]


def main(job, scratch, control):
    if not is_refused("loader itself", train, job, over_a_pass=True):
        return True
    train(job, dies_at=None if control else 3 if "--after" in sys.argv else 1)
    print(losses := train(job))
    return losses != [4, 8, 12]


verdict.conclude(verdict.on_patient_cluster, main)
