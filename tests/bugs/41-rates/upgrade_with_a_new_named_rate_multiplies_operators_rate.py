"""After an upgrade amid epochs(), `paceline lr 0.5` trains at 5 if the script's lr was lowered.

The first epoch runs under 0.8.0 with lr=1. The script is relaunched after the upgrade with lr=0.1,
and epochs() gives it the saved rate of 1 again. The operator's 0.5 is then multiplied by 1 / 0.1.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22; CHANGELOG.md, "`paceline lr` replaces the script's rate"
Cause: python/paceline/torch/loop/groups.py:Groups.upgraded drops the saved `paceline_base_rate` if
  the script names a rate that the table has not had. The saved `lr` is restored all the same, and
  is then divided by the new named rate.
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
    upgrades.run(job, SCRIPT.format(0.1, 2))
    paceline.set_lr(0.5, job)
    return upgrades.launch(job, SCRIPT.format(0.1, 3)) or upgrades.is_wrong(job, [1, 0.1, 0.5])


upgrades.conclude(before, after, release="0.8.0")
