"""A script stops early by stop_job(), clamps, and is then restarted. The restart judges the last
epoch again, on the clamped weights, and trains further epochs.

With --left it leaves each epoch's loop by `break`, which must be refused in the first launch. The
control only breaks from the epochs.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: wrong answer
"""
# Variants: --left

import sys

from one_weight import Crash, a_pass, is_refused, is_wrong, launch

import verdict


def day(job, crashes, leaves=False):
    with launch(job, run="day") as script:
        for epoch in script.optimizer.epochs("run", 4, state := {"scores": []}):
            for _ in script.optimizer.steps(a_pass(f"run {epoch}")):
                script.step()
                if leaves:
                    break
            state["scores"].append(script.weight.item())
            if state["scores"][-1] >= 2:
                if not verdict.CONTROL:
                    script.optimizer.stop_job()
                break
        script.clamp(0.5)
        if crashes:
            raise Crash
    return state["scores"]


def main(job, scratch, control):
    if "--left" in sys.argv and not is_refused("limit=", day, job, False, leaves=True):
        return True
    print(scores := [day(job, crashes=True), day(job, crashes=False)])
    return scores != [[1, 2]] * 2 or is_wrong(job, 0.5)


verdict.conclude(verdict.on_patient_cluster, main)
