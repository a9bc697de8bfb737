"""After the upgrade, a named schedule in epochs() counts the finished epochs' steps twice, in
silence.

The script follows both manuals. It is stopped after 10 of 16 steps. 0.8.0 goes on at step 18 of the
schedule. It takes any one of: the scheduler in `state`, the optimizer in `state` (--optimizer), a
plateau beside it (--plateau), or `schedule=""`, which is the changelog's own upgrade step
(--empty-name).

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "PyTorch jobs go on with their weights, buffers, epochs, state, rates and
  named schedules", and "`schedule=\"\"` goes on from where 0.7.0 left it"
Cause: python/paceline/torch/state/upgrade.py, load_epoch_state. The loop replays a named schedule
  from position 0, so the function leaves out its "scheduler/KEY" record. But it still loads the
  same progress from `state` and from a plateau's rates, and _is_of_named_schedule takes the name ""
  for none. Driven.hold then finds no position for the course, and steps the whole count on top.
"""
# Variants: --optimizer --plateau --empty-name

import upgrades

STATE = {"": "{'decay': decay}", "--optimizer": "{'optimizer': optimizer}"}.get(
    upgrades.VARIANT, "{}"
)
NAME, HAS_PLATEAU = (
    "" if upgrades.VARIANT == "--empty-name" else "january",
    upgrades.VARIANT == "--plateau",
)
DECAY = "ExponentialLR(sgd, 0.9)" if upgrades.VARIANT else "LambdaLR(sgd, lambda step: 0.9**step)"
SCRIPT = f"""
decay = {DECAY}
plateau = {HAS_PLATEAU} and ReduceLROnPlateau(sgd, patience=10)
told = decay if IS_NEW or not plateau else None  # 0.7.0 would keep no other scheduler.
optimizer = pt.Optimizer(sgd, model, worker, scheduler=told, schedule={NAME!r})
for epoch in optimizer.epochs("run", 4, {STATE}):
    for batch in optimizer.steps(data(f"epoch {{epoch}}")):
        train()
        decay.step()
    if plateau:
        plateau.step(1.0)
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT, last=10)


def after(job):
    return upgrades.launch(job, SCRIPT) or upgrades.is_wrong(job, [0.9**step for step in range(16)])


upgrades.conclude(before, after)
