"""A verdict puts its score in `state`, clamps and dies. The restart's `state` does not fit the
model that it has scored.

The control does not die.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: wrong answer
"""

from one_weight import Crash, is_wrong, launch

import verdict


def main(job, scratch, control):
    for dies in not control, False:
        with launch(job) as script:
            for _ in script.optimizer.epochs("run", 1, state := {"best": 0.0}):
                script.train_pass("run", 2)
                state["best"] = script.weight.item() + dies  # As with a random validation.
                script.clamp(1.5)
                if dies:
                    raise Crash
    print(state)
    return state["best"] != 2 or is_wrong(job, 1.5)


verdict.conclude(verdict.on_patient_cluster, main)
