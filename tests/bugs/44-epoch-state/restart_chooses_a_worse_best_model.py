"""A restarted script that keeps its best model sees only the job's newest weights after the passes
that it skips, and takes those for the best. The best is the one after epoch 0.

With a plain `for` in place of epochs(), the first launch must be refused. The control does not
crash.
Promise: docs/pytorch.md: if training follows, only a verdict may read the model
Kind: wrong answer
"""

from one_weight import Crash, is_refused, launch

import verdict


def train(job, fails_in=None, has_epochs=True, name="epoch"):
    with launch(job) as script:
        state = {"weights": []}
        for epoch in script.optimizer.epochs("run", 4, state) if has_epochs else range(4):
            if epoch == fails_in:
                raise Crash
            script.train_pass(f"{name} {epoch}", 2)
            state["weights"].append(script.weight.item())
    return min(state["weights"])


def main(job, scratch, control):
    train(job, None if control else 3)
    print("PyTorch's best weight: 2.0; this script's:", best := train(job))
    return best != 2 or not is_refused("epochs(", train, job, has_epochs=False, name="plain")


verdict.conclude(verdict.on_patient_cluster, main)
