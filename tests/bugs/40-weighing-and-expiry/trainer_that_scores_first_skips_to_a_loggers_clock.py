"""A job's only trainer still skips to a logger's clock, if its first step is weightless.

In async, the trainer notes a baseline score in its first step, and trains until `step.clock` is
100. Meanwhile a logger has pushed 90 weightless counts. The trainer takes 11 steps in place of 99.
With --control its first step has weight.

Kind: data left out, and a regression: under 0.8.0 and d573471f it takes them all
Needs: plain use (a quick logger, and an end or a schedule that goes by clocks)
Promise: docs/modes.md, of the fleet: a worker "whose steps are all empty or weightless does not
  count"
Cause: Ledger::MeasureClocks takes the upper median of all live workers while none has pushed with
  weight.
"""

import paceline

from verdict import CONTROL, conclude


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="async", silent_timeout=60) as job,
        paceline.connect(job, "logger") as logger,
        paceline.connect(job, "trainer") as trainer,
    ):
        logger.sparse("counts", 1)
        trainer.sparse("model", 1, optimizer=paceline.SGD(lr=1))
        trainer.begin().push({"counts": ([0], [[1]])}, weightless=not CONTROL).wait(120)
        for _ in range(90):
            logger.begin().push({"counts": ([1], [[1]])}, weightless=True).wait(120)
        trainer.tables()
        steps = 0
        for step in trainer.steps():
            if step.clock >= 100:
                break
            step.push({"model": ([0], [[-1]])}, examples=1)
            steps += 1
        print(f"the trainer took {steps} steps")
        return steps < 80


conclude(main)
