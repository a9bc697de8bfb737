"""A restart that loads an optimizer's state_dict() from 0.8.0 ignores `paceline lr`.

A script with lr=1 and no scheduler saves its optimizer under 0.8.0, as Lightning's checkpoints do.
The job is upgraded, and the operator lowers the rate to 0.1. The restart loads that state, and
trains at 1. With --before, the operator's command comes before the upgrade. With --halved, the
script has halved its rate before it saves.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22; docs/pytorch.md, "The change lasts through restarts"
Cause: python/paceline/torch/loop/groups.py:Groups.upgrade_loaded takes the operator's latest rate
  for the one that the saved `lr` has in it, even if that came after the state was saved.
"""
# Variants: --before --halved

import sys

import upgrades

import paceline

FACTOR = 0.5 if "--halved" in sys.argv else 1
SCRIPT = f"""
optimizer = pt.Optimizer(sgd, model, worker)
if os.path.exists("optimizer.pt"):
    optimizer.load_state_dict(torch.load("optimizer.pt"))
for batch in optimizer.steps(range(1)):
    train()
optimizer.param_groups[0]["lr"] *= {FACTOR}
torch.save(optimizer.state_dict(), "optimizer.pt")
worker.close()
"""


def before(job):
    upgrades.run(job, SCRIPT)
    if "--before" in sys.argv:
        paceline.set_lr(0.1, job)


def after(job):
    if "--before" not in sys.argv:
        paceline.set_lr(0.1, job)
    return upgrades.launch(job, SCRIPT) or upgrades.is_wrong(job, [1, 0.1 * FACTOR])


upgrades.conclude(before, after, release="0.8.0")
