"""A script with lr=1 saves its optimizer under 0.8.0. After the upgrade the operator lowers the
rate to 0.1, or with --before ahead of it. With --halved, the script has halved its rate before it
saves. Loading that state must be refused, and without it the script must keep to the operator's
rate.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: an old job goes on rightly, or is refused with its upgrade step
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
    if not upgrades.is_refused(job, SCRIPT, "Do not load it"):
        return True
    load = 'optimizer.load_state_dict(torch.load("optimizer.pt"))'
    upgrades.run(job, SCRIPT.replace(load, f'optimizer.param_groups[0]["lr"] = {FACTOR}'))
    return upgrades.is_wrong(job, [1, 0.1 * FACTOR])


upgrades.conclude(before, after, release="0.8.0")
