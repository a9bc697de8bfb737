"""A daily script of 0.7.0 has `schedule="january"` and a StepLR that it steps after each pass, so
day 2 is due at a quarter of the rate. The name must be refused, and not be ignored. Without it, the
script steps its scheduler to where it was.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""

import upgrades

SCRIPT = """
decay = StepLR(sgd, 1, 0.5)
step = {"scheduler": []} if IS_NEW else {}
optimizer = pt.Optimizer(sgd, model, worker, schedule="january", **step)
for epoch in range(2):
    for batch in optimizer.steps(data(f"day DAY, {epoch}")):
        train()
    decay.step()
worker.close()
"""
AS_TOLD = SCRIPT.replace('schedule="january", ', "").replace(
    "step = ", "decay.step(), decay.step()\nstep = "
)


def before(job):
    upgrades.run(job, SCRIPT.replace("DAY", "1"))


def after(job):
    if not upgrades.is_refused(job, SCRIPT.replace("DAY", "2"), "schedule= is gone"):
        return True
    upgrades.run(job, AS_TOLD.replace("DAY", "2"))
    return upgrades.is_wrong(job, [0.5 ** (step // 4) for step in range(16)])


upgrades.conclude(before, after)
