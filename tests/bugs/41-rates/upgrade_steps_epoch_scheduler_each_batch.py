"""A 0.7.0 script's scheduler for each epoch is stepped at every batch, in silence, so the rate
collapses.

0.7.0's manual says to name a scheduler of your own in `Optimizer(..., scheduler=it)`, and then
followed it at whatever pace the script stepped it. In 0.8.0 that argument means "move it once a
step". The script below halves its rate once an epoch. Unchanged under 0.8.0, it halves it at every
batch and once more for each epoch, uses up its passes at a rate of about 0, and ends with no error.
With --epochs it loops over epochs(). The control does what the error now says.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "Each of these raises an error that names its step", row "A scheduler for
  each epoch, outside epochs()". It is not among "These changes raise no error"
Cause: python/paceline/torch/loop/schedule.py, Schedule.require_stepped checks the script's calls
  only if the scheduler was not named, and Driven._called in driven.py lets a call between loops
  move it once more.
"""
# Variants: --epochs

import sys

import upgrades

import verdict

EPOCHS = "optimizer.epochs('day DAY', 2, {})" if "--epochs" in sys.argv else "range(2)"
SCRIPT = f"""
class Halving(LRScheduler):
    def get_lr(self):
        return [rate * 0.5**self.last_epoch for rate in self.base_lrs]

decay = Halving(sgd)
optimizer = pt.Optimizer(sgd, model, worker, scheduler=decay)
for epoch in {EPOCHS}:
    for batch in optimizer.steps(data(f"day DAY, {{epoch}}", 8)):
        train()
    decay.step()
worker.close()
"""
AS_TOLD = SCRIPT.replace("scheduler=decay", "scheduler=[]")


def before(job):
    upgrades.run(job, (AS_TOLD if verdict.CONTROL else SCRIPT).replace("DAY", "1"))


def after(job):
    if verdict.CONTROL or "scheduler=[]" in (
        upgrades.launch(job, SCRIPT.replace("DAY", "2")) or ""
    ):
        upgrades.run(job, AS_TOLD.replace("DAY", "2"))
    return upgrades.is_wrong(job, ([1] * 8 + [0.5] * 8) * 2)


upgrades.conclude(before, after)
