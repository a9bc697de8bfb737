"""After the upgrade, a named warm-up that 0.7.0 had finished is undone: the rest trains at 1% of
its rate.

The script warms up over one pass, and trains a second at the rate that this has led to. It is
stopped in the second, and gets the upgrade step for a loop that moves no scheduler, `scheduler=[]`.
0.8.0 skips the finished pass, but leaves the scheduler at its beginning. There is no error.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "PyTorch jobs go on with their ... rates and named schedules"
Cause: python/paceline/torch/loop/named_schedule.py, NamedSchedule.end_of gives None for a pass that
  has no leg, so Schedule.finish moves nothing. 0.7.0's position is read only in begin_step, and no
  step follows.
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


def before(job):
    upgrades.run(job, SCRIPT, last=10)


def after(job):
    return upgrades.launch(job, SCRIPT) or upgrades.is_wrong(
        job, [min(0.01 + 0.99 * step / 4, 1) for step in range(16)]
    )


upgrades.conclude(before, after)
