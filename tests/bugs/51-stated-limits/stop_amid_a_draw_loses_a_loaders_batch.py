"""Another worker's stop comes after a loop has begun to draw a batch, and before that has a step.
The loader's __iter__ goes on from its own position, so the next loop over it would miss that batch.
That loop must be refused.

--control gives both loops the same iter(loader), and trains every batch.
"""

import paceline

from verdict import CONTROL, conclude, need

BATCHES = 10


def main():
    with (
        paceline.local_cluster(1, replicas=1, mode="async") as job,
        paceline.connect(job, "w") as worker,
        paceline.connect(job, "other") as other,
    ):
        stream = iter(range(BATCHES))

        class Loader:
            def __iter__(self):
                for batch in stream:
                    if batch == 5:
                        other.stop_job("phase")
                        worker.tables()  # The worker has heard of it.
                    yield batch

        batches = iter(Loader()) if CONTROL else Loader()
        trained = []
        try:
            for _ in range(2):
                for step, batch in worker.steps(batches):
                    step.push()
                    trained.append(batch)
                worker.clear_stop()
        except paceline.StepDropped as error:
            print("refused:", error)
            need("iter(batches)" in str(error), error)
            return CONTROL
        print("trained:", trained)
        return set(trained) != set(range(BATCHES))


conclude(main)
