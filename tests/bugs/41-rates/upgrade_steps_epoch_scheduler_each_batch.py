"""Under 0.7.0, scheduler= could name one that the script steps once an epoch. Now the loop steps it
at each batch, so that script must be refused at its own scheduler.step(), and not end well with a
collapsed rate. Once it is out of scheduler=, it has its old rates. With --epochs it is in epochs().

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""
# Variants: --epochs

import sys
from pathlib import Path

import upgrades

import paceline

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
    upgrades.run(job, SCRIPT.replace("DAY", "1"))


def after(job):
    error = upgrades.launch(job, SCRIPT.replace("DAY", "2")) or ""
    paceline.restore(Path("saved").absolute(), job, replace=True)
    upgrades.run(job, AS_TOLD.replace("DAY", "2"))
    return "out of scheduler=" not in error or upgrades.is_wrong(job, ([1] * 8 + [0.5] * 8) * 2)


upgrades.conclude(before, after)
