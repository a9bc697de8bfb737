"""A script leaves a pass for good just after a dropped step. That step stays untrained, like the
rest of the pass, so close() must raise.

--control leaves out the death.
"""

import subprocess

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    with paceline.local_cluster(1, replicas=1, silent_timeout=120, stuck_timeout=120) as job:
        try:
            with paceline.connect(job, "w") as worker:
                seen = worker.sparse("seen", 1)
                step, items = next(worker.steps(paceline.Pass("p", 100, 10)))
                if not CONTROL:
                    subprocess.run(["paceline", "evict", "w", "--job", job], check=True)
                step.push({seen: (items, np.ones(len(items)))})
        except paceline.StepDropped as error:
            print("raised:", error)
            return CONTROL or "back in the pass" not in str(error)
        return not paceline.observe(job).read({"seen": items})["seen"].all()


conclude(main)
