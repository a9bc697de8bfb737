"""A stop comes in an epoch's last step. After clear_stop(), the next epoch trains nothing, in
silence, if the loader keeps its place and resets that when it runs out. 0.8.0 trained it whole.

Promise: docs/python.md (stop_job): later loops yield nothing only until clear_stop().
Cause: BatchLoop._begin asked for the stop before it drew, so the loader ran out only at the next
loop's first draw.
Kind: lost data (one epoch).

The control has no stop.
"""

import numpy as np

import paceline

from verdict import conclude, on_cluster


class Resumable:
    at = 0

    def __iter__(self):
        while self.at < 4:
            self.at += 1
            yield self.at
        self.at = 0


def main(job, folder, control):
    loader = Resumable()
    with paceline.connect(job, "w") as worker:
        seen = worker.sparse("seen", 1)
        for epoch in range(2):
            for step, batch in worker.steps(loader):
                step.push({seen: ([10 * epoch + batch], np.ones(1))})
                if (epoch, batch) == (0, 4) and not control:
                    worker.stop_job("phase")
            worker.clear_stop()
    trained = paceline.observe(job).read({"seen": [1, 2, 3, 4, 11, 12, 13, 14]})["seen"] != 0
    print(f"{trained.sum()} of 8 batches were trained")
    return not trained.all()


conclude(on_cluster, main)
