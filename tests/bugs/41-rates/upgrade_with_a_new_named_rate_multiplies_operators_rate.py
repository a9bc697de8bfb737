"""The first epoch runs under 0.8.0 with lr=1. After the upgrade the old epochs are refused, and a
new run has lr=0.1. `paceline lr 0.5` must then train at 0.5, and not at 5.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""

import upgrades

import paceline

SCRIPT = """
optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr={}), model, worker)
for epoch in optimizer.epochs("run", {}):
    for batch in optimizer.steps(range(1)):
        train()
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT.format(1.0, 1))


def after(job):
    if not upgrades.is_refused(job, SCRIPT.format(0.1, 2), "run=NAME"):
        return True
    rest = SCRIPT.replace("worker)", "worker, run='rest')")
    rest = rest.replace("range(1)", "data(str(epoch), 1)")
    upgrades.run(job, rest.format(0.1, 1))
    paceline.set_lr(0.5, job)
    upgrades.run(job, rest.format(0.1, 2))
    return upgrades.is_wrong(job, [1, 0.1, 0.5])


upgrades.conclude(before, after, release="0.8.0")
