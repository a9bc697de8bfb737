"""A loop with prefetch= is left by `break`, and the next one has a new generator around the same
stream. The batch that the first had drawn early must be trained, or an error must tell of it. The
control goes on with the same generator.

Promise: docs/python.md: a loop over batches ends when all are saved
Kind: lost data
"""

import paceline

import verdict


def main(job, scratch, control):
    stream = iter(range(6))
    first = (it for it in stream)
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", 1)
        try:
            for batches in first, first if control else (it for it in stream):
                for step, batch in worker.steps(batches, prefetch=lambda it: {seen: [it]}):
                    step.read({seen: [batch]})
                    step.push({seen: ([batch], [1])})
                    if batch == 2:
                        break
        except paceline.StepDropped as error:
            verdict.need("not trained" in str(error) and not control, "it tells of the batch")
            return False
    print(counts := paceline.observe(job).read({"seen": range(6)})["seen"].ravel().tolist())
    return counts != [1] * 6


verdict.conclude(verdict.on_patient_cluster, main)
