"""A short log is set aside and admitted. It then grows and is rotated, and all of it was trained
again. In the control the pass takes the log unasked.

Promise: docs/data.md (The contract): text that begins as a known file does is set aside
"""

from short_logs import awaits_admit, put, train

import paceline

import verdict


def main(job, folder, control):
    put(folder / "other", [-1])
    train(job, folder)
    for rows in () if control else ([-2], range(100)):
        put(folder / "log", rows)
        train(job, folder)
    if control:
        put(folder / "log", range(100))
    else:
        paceline.admit("p", "log", job)
    verdict.need(train(job, folder) == list(range(100)), "the short log")
    put(folder / "log.1", range(200))
    return not awaits_admit(job, folder / "log.1", range(200))


verdict.conclude(verdict.on_patient_cluster, main)
