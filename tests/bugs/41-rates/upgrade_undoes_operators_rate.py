"""Under 0.7.0 a plateau has halved the rate, and the operator has then lowered it from 1 to 0.01.
The old epochs are refused, and a new run for what is left must keep to the operator's rate.
With --optimizer there is no plateau: the script sets rates by hand, with the optimizer in `state`.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""
# Variants: --optimizer

import sys

import upgrades

import paceline

BY_HAND = "--optimizer" in sys.argv
SCRIPT = f"""
optimizer = pt.Optimizer(sgd, model, worker)
plateau = not {BY_HAND} and ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
for epoch in optimizer.epochs("run", 4, {{}} if plateau else {{"optimizer": optimizer}}):
    for batch in optimizer.steps(data(f"epoch {{epoch}}")):
        train()
    if plateau:
        plateau.step(1.0)
    elif epoch:
        optimizer.param_groups[0]["lr"] /= 2
worker.close()
"""
REST = """
optimizer = pt.Optimizer(sgd, model, worker, run="rest")
optimizer.param_groups[0]["lr"] = 0.5
for epoch in optimizer.epochs("run", 2):
    rest = paceline.Pass(f"epoch {2 + epoch}", 4, 1, fingerprint="ones", if_begun="continue")
    for batch in optimizer.steps(rest):
        train()
    optimizer.param_groups[0]["lr"] /= 2
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT, last=10)
    paceline.connect(job, name="w").close()  # So that no step is open below the change's boundary.
    paceline.set_lr(0.01, job)


def after(job):
    if not upgrades.is_refused(job, SCRIPT, "'lr': 0.5"):
        return True
    upgrades.run(job, REST)
    return upgrades.is_wrong(job, [1] * 8 + [0.5] * 2 + [0.005] * 2 + [0.0025] * 4)


upgrades.conclude(before, after)
