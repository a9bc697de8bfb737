"""A script saves its reader's position as the cursor. With prefetch= the reader is a batch ahead,
so a restart skips a batch, with no error. The control has no prefetch.

Promise: docs/python.md (Losing no data)
"""

import paceline

import verdict


class Reader:
    def __init__(self, position):
        self.position = position

    def __iter__(self):
        while self.position < 10:
            self.position += 1
            yield self.position - 1


def run(job, last, control):
    with paceline.connect(job, "trainer") as worker:
        seen, reader = worker.sparse("seen", dim=1), Reader(int(worker.cursor or 0))
        prefetch = None if control else lambda key: {seen: [key]}
        for step, key in worker.steps(reader, prefetch=prefetch):
            step.read({seen: [key]})
            step.push({seen: ([key], [1])}, cursor=b"%d" % reader.position).wait(120)
            if key == last:
                break


def main(job, _, control):
    run(job, 4, control)
    run(job, None, control)
    counts = paceline.observe(job).read({"seen": range(10)})["seen"].ravel()
    print("how often each batch was trained:", counts)
    return (counts != 1).any()


verdict.conclude(verdict.on_patient_cluster, main)
