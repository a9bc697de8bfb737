"""A scheduler's state that a script saved under 0.7.0, amid a pass, has that pass's steps counted
twice.

The script keeps its scheduler in a checkpoint of its own, as ported scripts and Lightning do. It
has no schedule name and no epochs(). It is stopped after 10 of 16 steps, and under 0.8.0 goes on at
step 20 of the schedule, with no error. A restart under either release alone goes on at step 10.

Kind: wrong answer
Needs: plain use (an upgrade)
Promise: O22, CHANGELOG.md "PyTorch jobs go on with their ... rates"; docs/pytorch.md rule 4, "A
  restarted script finds its place again"
Cause: python/paceline/torch/loop/driven.py, Driven.hold. It knows how much of a pass a loaded
  scheduler has had only from `paceline_positions` in its state, which 0.7.0 did not write, so it
  takes 0 and steps all again.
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
    return upgrades.launch(job, SCRIPT) or upgrades.is_wrong(job, [0.9**step for step in range(16)])


upgrades.conclude(before, after)
