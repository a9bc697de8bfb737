"""A script clamps once between each two epochs' loops, as TransE normalises its entities. A restart
makes that edit again in the middle of a pass. At an epoch's top, the edit must be refused.

The control is not interrupted.
Promise: docs/pytorch.md: a verdict's edits are committed with its state
Kind: wrong answer
"""

from one_weight import Crash, a_pass, is_refused, is_wrong, launch

import verdict


def train(job, clamps_at_top=False, dies=False):
    with launch(job) as script:
        for epoch in script.optimizer.epochs("run", 2):
            if clamps_at_top:
                script.clamp(1)
            for at, _ in enumerate(script.optimizer.steps(a_pass(f"epoch {epoch}", 10))):
                if dies and (epoch, at) == (1, 7):
                    raise Crash
                script.step()
            if epoch == 0:
                script.clamp(1)


def main(job, scratch, control):
    if not is_refused("come after its loops", train, job, clamps_at_top=True):
        return True
    train(job, dies=not control)
    train(job)
    return is_wrong(job, 11)


verdict.conclude(verdict.on_patient_cluster, main)
