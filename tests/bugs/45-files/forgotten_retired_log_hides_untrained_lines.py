"""A short log grows at its path, is set aside and is retired. After 4,200 other files are named as
copies or moves, it grows again and is rotated. Lines 100 to 199, which were never trained, were
skipped in silence. The control has no such copies.

Promise: docs/data.md (The contract): text that begins as a known file does is set aside
"""

from short_logs import awaits_admit, put, train

import paceline

import verdict


def main(job, folder, control):
    put(folder / "other", [-1])
    for end in 100, 200:
        put(folder / "log", range(end))
        train(job, folder)
    paceline.retire("p", "log", job)
    for copy in range(0 if control else 4200):
        put(folder / f"other{copy}", [-1])
    train(job, folder)
    put(folder / "log.1", range(300))
    return not awaits_admit(job, folder / "log.1", range(300))


verdict.conclude(verdict.on_patient_cluster, main)
