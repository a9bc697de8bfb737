"""The upgrade step for a scheduler in a loop with cursors starts the schedule again, in silence.

Under 0.7.0 such a schedule needed no name. The changelog and the error say to write
`schedule=NAME`, "so its scheduler must go on too". With that, the data goes on at batch 10 and the
schedule at step 0, so a half-trained model is back at its full rate.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "PyTorch jobs go on with their ... rates", and its row "A scheduler in a
  loop with cursors | schedule=NAME"
Cause: python/paceline/torch/state/upgrade.py, schedule_position gives 0 unless the name is the one
  that 0.7.0 had, which was none. Only `schedule=""` finds it, but Schedule.require_name_for_cursor
  in python/paceline/torch/loop/schedule.py asks for 'january'.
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


def before(job):
    upgrades.run(job, AS_TOLD, last=10)


def after(job):
    error = upgrades.launch(job, AS_BEFORE) and upgrades.launch(job, AS_TOLD)
    if error and "schedule=''" in error:
        error = upgrades.launch(job, SCRIPT.replace("NAME", "''"))
    return error or upgrades.is_wrong(job, [0.9**step for step in range(16)])


upgrades.conclude(before, after)
