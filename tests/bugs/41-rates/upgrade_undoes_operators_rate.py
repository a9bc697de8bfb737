"""The upgrade undoes `paceline lr` in a job with a plateau: it trains at 100 times the operator's
rate.

The operator lowers the rate from 1 to 0.01 within an epoch, and then upgrades. The same script goes
on at the old rate for all remaining epochs, with no warning. A restart under either release alone
keeps the operator's rate. With --optimizer, there is no plateau, and the script sets rates by hand
and has the optimizer in `state`, as 0.7.0's manual says to.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "PyTorch jobs go on with their ... rates"; O37, docs/cli.md "A restarted
  script may name the old rate or the new, and trains at the new"
Cause: python/paceline/torch/state/upgrade.py, _set_options. It copies the saved `lr` and drops
  `paceline_base_rate`, which 0.7.0 saved beside it, and by which Groups.at_job_rates scales it. The
  stale rate is then pushed as an lr_scale of 100.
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


def before(job):
    upgrades.run(job, SCRIPT, last=10)
    paceline.connect(job, name="w").close()  # So that no step is open below the change's boundary.
    paceline.set_lr(0.01, job)


def after(job):
    rates = [1] * 8 + [0.5] * 2 + [0.005] * 2 + [0.0025] * 4
    return upgrades.launch(job, SCRIPT) or upgrades.is_wrong(job, rates)


upgrades.conclude(before, after)
