"""A daily script passes its finished epochs(), clamps, and trains the day's pass. On the first day
after an upgrade from 0.8.0, the clamp is discarded, or the pretraining is done again.

Promise: docs/pytorch.md: an edit outside epochs is made once in each run
Kind: lost data, in silence
"""

import upgrades
from one_weight import is_refused, is_wrong, launch

import paceline

IS_OLD = paceline.__version__.startswith("0.8.")  # As when the job is recorded.


def day(job, number=0, **choice):
    with launch(job, **{} if IS_OLD else {"run": f"day {number}"}) as script:
        for epoch in script.optimizer.epochs("pretraining", 1):
            script.train_pass(f"pretraining {epoch}", **choice)
        with script.optimizer.editing(None if IS_OLD else "clamp", repeatable=IS_OLD):
            script.weight.data.clamp_(max=0.5)
        script.train_pass(f"day {number}")


def later_days(job):
    if not is_refused("if_begun=", day, job, 1) or is_wrong(job, 1.5):
        return True
    for number in 1, 2, 3:
        day(job, number, if_begun="continue")
        if is_wrong(job, 1.5):
            return True
    return False


upgrades.conclude(day, later_days, "0.8.0", "days")
