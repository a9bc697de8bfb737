"""The edit after a script's passes is also made where stop_job() cuts those short.

With --left, the script leaves its pass and closes, and its restart repeats the clamp at its top.
With --no-block, so does a restart between two passes, of a script with no `with` for its worker.
The control has no fault.
Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: wrong answer
"""
# Variants: --left --no-block

import sys

from one_weight import Script, a_pass, is_refused, is_wrong

import paceline

import verdict

LEAVES, DIES = "--left" in sys.argv, "--no-block" in sys.argv


def day(job, has_fault):
    script = Script(paceline.connect(job, "trainer"), run="day")
    script.clamp(1)
    for name in "first", "second":
        for at, _ in enumerate(script.optimizer.steps(a_pass(name, 8))):
            script.step()
            if has_fault and at == 2 and LEAVES:
                script.worker.close()
                return
            if has_fault and at == 2 and not DIES:
                script.optimizer.stop_job()
        if has_fault and DIES:
            return
    with script.optimizer.editing("prune"):
        script.weight.data[script.weight < 6] = 0
    script.worker.close()


def main(job, scratch, control):
    if LEAVES or DIES or control:
        day(job, not control)
    elif not is_refused("worker.stopped", day, job, True):
        return True
    day(job, False)
    return is_wrong(job, 16)


verdict.conclude(verdict.on_patient_cluster, main)
