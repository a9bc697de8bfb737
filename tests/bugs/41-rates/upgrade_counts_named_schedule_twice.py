"""A script with a named schedule in epochs() is stopped under 0.7.0 after 10 of 16 steps. It has
the scheduler in `state`, or the optimizer (--optimizer), or a plateau beside it (--plateau), or the
name "" (--empty-name). It must be refused, and a new run for what is left must count no step twice.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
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
REST = """
decay = LambdaLR(sgd, lambda step: 0.9 ** (10 + step))
optimizer = pt.Optimizer(sgd, model, worker, scheduler=decay, run="rest")
for epoch in optimizer.epochs("run", 2):
    rest = paceline.Pass(f"epoch {2 + epoch}", 4, 1, fingerprint="ones", if_begun="continue")
    for batch in optimizer.steps(rest):
        train()
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT, last=10)


def after(job):
    unnamed = SCRIPT.replace(f", schedule={NAME!r}", "")
    if not upgrades.is_refused(job, SCRIPT, "schedule= is gone"):
        return True
    if not upgrades.is_refused(job, unnamed, "finished 2"):
        return True
    upgrades.run(job, REST)
    return upgrades.is_wrong(job, [0.9**step for step in range(16)])


upgrades.conclude(before, after)
