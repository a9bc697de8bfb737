"""A script keeps its scheduler in a checkpoint of its own, and is stopped under 0.7.0 after 10 of
16 steps. Loading that would count those steps twice, so it must be refused. Without the load, and
with scheduler=, it must go on at step 10.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
"""

import upgrades

SCRIPT = """
optimizer = pt.Optimizer(sgd, model, worker)
decay = LambdaLR(optimizer, lambda step: 0.9**step)
if os.path.exists("own.pt"):
    state, optimizer.param_groups[0]["lr"] = torch.load("own.pt")
    decay.load_state_dict(state)
for batch in optimizer.steps(data("all", 16)):
    train()
    decay.step()
    if made == last:
        break  # As when it is told to stop.
torch.save((decay.state_dict(), optimizer.param_groups[0]["lr"]), "own.pt")
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT, last=10)


def after(job):
    told = SCRIPT.replace("16))", "16), scheduler=decay)")
    if not upgrades.is_refused(job, SCRIPT, "scheduler=it"):
        return True
    if not upgrades.is_refused(job, told, "stepped or loaded"):
        return True
    upgrades.run(job, told.replace('os.path.exists("own.pt")', "False"))
    return upgrades.is_wrong(job, [0.9**step for step in range(16)])


upgrades.conclude(before, after)
