"""Each run fetches the log into a fresh folder, as `cp -p clicks.log $(mktemp -d)` does, and trains
on that. A log of under 4 KiB that had both grown and moved was taken for a new file, so all its old
lines were trained again with no warning. With --control each day begins a new log.

Promise: docs/data.md (The contract): text that begins as a known file does is set aside
"""

from short_logs import put, train

import paceline

import verdict


def main(job, folder, control):
    for run in range(3):
        rows = range(100 * run if control else 0, 100 * run + 100)
        (place := folder / f"run{run}").mkdir()
        put(place / "clicks.log", rows)
        try:
            if train(job, place) != list(range(100 * run, 100 * run + 100)):
                return True
        except paceline.InvalidArgument as error:
            print("refused:", error)
            if control or not run or "begins with all of a file" not in str(error):
                return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
