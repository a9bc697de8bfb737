"""A script warms up over one pass under a schedule= name, and is stopped under 0.7.0 in a second.
Without that name it must not train the rest at the warm-up's first rate: it is refused, and a new
run goes on in the second pass.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""

import upgrades

SCRIPT = """
optimizer = pt.Optimizer(sgd, model, worker, schedule="january")
warm_up = LinearLR(optimizer, 0.01, 1, total_iters=4)
for batch in optimizer.steps(data("warm-up")):
    train()
    warm_up.step()
for batch in optimizer.steps(data("main", 12), **({"scheduler": []} if IS_NEW else {})):
    train()
worker.close()
"""
REST = """
optimizer = pt.Optimizer(sgd, model, worker, run="rest", takes_over=True)
for batch in optimizer.steps(paceline.Pass("main", 12, 1, fingerprint="ones", if_begun="continue")):
    train()
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT, last=10)


def after(job):
    told = SCRIPT.replace(', schedule="january"', "").replace('up"))', 'up"), scheduler=warm_up)')
    if not upgrades.is_refused(job, told, "schedule= name"):
        return True
    upgrades.run(job, REST)
    return upgrades.is_wrong(job, [min(0.01 + 0.99 * step / 4, 1) for step in range(16)])


upgrades.conclude(before, after)
