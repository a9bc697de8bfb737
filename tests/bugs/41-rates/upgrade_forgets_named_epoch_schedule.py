"""The upgrade forgets a named schedule that moves once an epoch: the next day starts at the full
rate.

A daily script has `schedule="january"` and a StepLR that it steps after each pass. Under 0.7.0, day
2 goes on at a quarter of the rate. The upgrade step for such a scheduler is `scheduler=[]`. With
it, the name is accepted and ignored, so this day and every later one starts at the full rate, in
silence. The control does what the error now says.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "PyTorch jobs go on with their ... rates and named schedules";
  docs/pytorch.md rule 4, "the count goes on through all scripts that give that name"
Cause: python/paceline/torch/loop/loops.py, _schedule drops the name if the loop moves no scheduler,
  and nothing else reads 0.7.0's record of it (upgrade.schedule_position).
"""

import upgrades

import verdict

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
    if verdict.CONTROL or "2 times" in (upgrades.launch(job, SCRIPT.replace("DAY", "2")) or ""):
        upgrades.run(job, AS_TOLD.replace("DAY", "2"))
    return upgrades.is_wrong(job, [0.5 ** (step // 4) for step in range(16)])


upgrades.conclude(before, after)
