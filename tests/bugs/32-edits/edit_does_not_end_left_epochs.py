"""A script stops early and breaks, clamps, and is then restarted. The restart judges the last epoch
again, on the clamped weights, and trains further epochs. With --state, each verdict clamps, and the
restart saves the clamped weights' score in `state`.

The control does not crash.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: wrong answer
"""
# Variants: --state

import sys

from one_weight import Crash, launch

import verdict


def main(job, scratch, control):
    in_verdict = "--state" in sys.argv

    def clamp():
        script.clamp(0.5)
        if crashes:
            raise Crash

    for crashes in not control, False:  # noqa: B007
        with launch(job, run="day") as script:
            for epoch in script.optimizer.epochs("run", 4, state := {"scores": []}):
                script.train_pass(f"run {epoch}")
                state["scores"].append(script.weight.item())
                if state["scores"][-1] >= 2:
                    script.optimizer.stop_job()
                    break
                if in_verdict:
                    clamp()
            clamp()
    expected = [1, 1.5, 1.5, 1.5] if in_verdict else [1, 2]
    print(f"one process: {expected}; restarted: {state['scores']}")
    return state["scores"] != expected


verdict.conclude(verdict.on_patient_cluster, main)
