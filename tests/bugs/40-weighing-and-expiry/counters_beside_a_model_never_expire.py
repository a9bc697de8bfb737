"""Counters with an expiry get weightless pushes while a model beside them, which has an expiry
too, is only scored. They must expire all the same. With --control the model has no expiry.

Promise: docs/tables.md (Expiry)
"""

import paceline

import verdict


def main(job, _, control):
    def kept():
        return paceline.observe(job).read({"counts": range(50)})["counts"].sum()

    with paceline.connect(job) as worker:
        worker.sparse("model", 1, optimizer=paceline.SGD(), expire_after=0 if control else 50)
        counts = worker.sparse("counts", 1, expire_after=5)
        for step, key in worker.steps(range(60)):
            step.push({counts: ([key], [[1]])}, weightless=True)
        after_scoring = kept()
        for step, key in worker.steps(range(10)):
            step.push({"model": ([key], [[1]])}, examples=1)
    print(f"of 50 counts, {after_scoring} outlast scoring, and {kept()} training")
    return bool(after_scoring or kept())


verdict.conclude(verdict.on_patient_cluster, main)
