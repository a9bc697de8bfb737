"""A loop with cursors has made 10 of its schedule's 16 steps under 0.7.0. It must not go on at the
full rate in silence: its cursor= is refused before the job takes a step. The cursor stays readable,
and a new run goes on from it.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""

import upgrades

SCRIPT = """
decay = ExponentialLR(sgd, 0.9)
optimizer = pt.Optimizer(sgd, model, worker, schedule=NAME if IS_NEW else None)
for batch in optimizer.steps(range(int(worker.cursor or 0), 16)):
    train(cursor=b"%d" % (batch + 1))
    decay.step()
worker.close()
"""
AS_BEFORE, AS_TOLD = SCRIPT.replace("NAME", "None"), SCRIPT.replace("NAME", "'january'")
REST = """
first = int(worker.cursor)
decay = LambdaLR(sgd, lambda step: 0.9 ** (first + step))
optimizer = pt.Optimizer(sgd, model, worker, scheduler=decay, run="rest")
for batch in optimizer.steps(range(first, 16)):
    train()
worker.close()
"""


def before(job):
    upgrades.run(job, AS_TOLD, last=10)


def after(job):
    if not upgrades.is_refused(job, AS_BEFORE, "cursor= is gone"):
        return True
    upgrades.run(job, REST)
    return upgrades.is_wrong(job, [0.9**step for step in range(16)])


upgrades.conclude(before, after)
