"""A log of under 4 KiB is trained, gets its last lines and is renamed. All of it was trained again.
With --control it gets no more lines before it is renamed.

Promise: docs/data.md (The contract): text that begins as a known file does is set aside
"""

from short_logs import awaits_admit, put, train

import verdict


def main(job, folder, control):
    put(folder / "other", [-1])
    put(folder / "clicks.log", range(1000))
    verdict.need(len(train(job, folder)) == 1001, "the first loop")
    (folder / "clicks.log").unlink()
    put(folder / "clicks.log.1", range(1000 if control else 1020))
    if control:
        return train(job, folder)
    return not awaits_admit(job, folder / "clicks.log.1", range(1020))


verdict.conclude(verdict.on_patient_cluster, main)
