"""A short log is taken, lost before any of it is trained, and retired. It returns with more lines,
and only those were trained. The control does not retire it, so its lines are read from the longer
file.

Promise: docs/data.md (The contract): text that begins as a known file does is set aside
"""

from short_logs import awaits_admit, put, train

import paceline

import verdict


def main(job, folder, control):
    put(folder / "other", [-1])
    train(job, folder)
    put(folder / "log", range(100))
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("p", folder, 500))
        next(loop)
        loop.close()
    (folder / "log").unlink()
    verdict.need(train(job, folder) == [], "the lost log is not trained")
    if not control:
        paceline.retire("p", "log", job)
    put(folder / "log.1", range(200))
    if control:
        verdict.need(train(job, folder) == list(range(100)), "the lost lines are found")
    return not awaits_admit(job, folder / "log.1", range(200))


verdict.conclude(verdict.on_patient_cluster, main)
