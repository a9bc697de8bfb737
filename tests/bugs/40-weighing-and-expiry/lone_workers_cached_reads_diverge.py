"""A lone worker that reads with cached=True diverges at a small part of the rate of lockstep.

It minimises x^2 / 2 from x = 1, by SGD with a rate of 0.15 and a momentum of 0.9. Lockstep takes
rates up to 3.8. Within 100 steps x is in the hundreds or more. With --control the mode is lockstep.

Kind: broken promise. At d573471f the damping held it for the first 100 steps, and it diverged later
Needs: plain use (steps that are quicker than commits)
Promise: docs/modes.md, first lines: "the learning rate needs no change"
Cause: Step::read in src/client/step.cc gives such a read no age, though it lacks up to a window of
  the worker's own steps. So it gets neither the damping nor the momentum's lead.
"""

import paceline

from verdict import CONTROL, conclude


def main():
    mode = "lockstep" if CONTROL else "auto"
    with paceline.local_cluster(1, mode=mode) as job, paceline.connect(job) as worker:
        optimizer = paceline.SGD(lr=0.15, momentum=0.9)
        table = worker.sparse("t", 1, optimizer=optimizer, init=paceline.Constant(1))
        sizes = []
        for step, _ in worker.steps(range(100)):
            row = step.read({table: [0]}, cached=True)[table]
            sizes.append(abs(row.item()))
            step.push({table: ([0], row)}, examples=1)
    print(f"x began at 1, and its largest size in the last 30 steps is {max(sizes[-30:]):.3g}")
    return max(sizes[-30:]) > 2


conclude(main)
