"""After Ctrl-C and worker.close(), a restart makes the script's first edit again in mid-pass.

The control is not interrupted.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: wrong answer
"""

import contextlib

from one_weight import a_pass, is_wrong, launch

import verdict


def main(job, scratch, control):
    for is_interrupted in not control, False:
        with launch(job, run="day") as script, contextlib.suppress(KeyboardInterrupt):
            script.clamp(1)
            for epoch in script.optimizer.epochs("run", 2):
                for at, _ in enumerate(script.optimizer.steps(a_pass(f"epoch {epoch}", 10))):
                    if is_interrupted and (epoch, at) == (1, 7):
                        raise KeyboardInterrupt
                    script.step()
    return is_wrong(job, 20)


verdict.conclude(verdict.on_patient_cluster, main)
