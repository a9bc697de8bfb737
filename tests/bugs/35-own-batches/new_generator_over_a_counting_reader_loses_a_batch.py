"""A loop with prefetch= is left by `break`, and the next has a new generator of a reader that keeps
its position in a number. The batch that the first had drawn early must be trained, or an error must
tell of it. The control goes on with the same generator.

Promise: docs/python.md: a loop over batches ends when all are saved
Kind: lost data
"""
# Open: nothing tells such a reader from a data set that begins again.

import paceline

import verdict


class Reader:
    place = 0

    def batches(self):
        while self.place < 6:
            self.place += 1
            yield self.place - 1


def main(job, scratch, control):
    reader = Reader()
    first = reader.batches()
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", 1)
        try:
            for batches in first, first if control else reader.batches():
                for step, batch in worker.steps(batches, prefetch=lambda it: {seen: [it]}):
                    step.read({seen: [batch]})
                    step.push({seen: ([batch], [1])})
                    if batch == 2:
                        break
        except paceline.StepDropped as error:
            verdict.need("not trained" in str(error) and not control, "it tells of the batch")
            return False
    return paceline.observe(job).read({"seen": range(6)})["seen"].ravel().tolist() != [1] * 6


verdict.conclude(verdict.on_patient_cluster, main)
