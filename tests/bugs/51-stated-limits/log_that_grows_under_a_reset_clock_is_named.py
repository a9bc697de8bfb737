"""A file server's clock was reset to 1970, so a pass takes text whose writer has only paused at the
end of a line. Once the file has grown it is set aside and named, and `admit` trains all of it.
In the control the file does not grow.

Promise: docs/data.md (Files that are being written)
"""

from short_logs import put, train

import paceline

import verdict


def main(job, folder, control):
    put(folder / "other", [-1])
    put(folder / "day1.txt", range(2))
    verdict.need(train(job, folder) == [-1, 0, 1], "a file that is a day old needs no rest")
    put(folder / "day1.txt", range(2 if control else 4))
    trained, warnings = train(job, folder), "".join(paceline.status(job)["warnings"])
    if trained or ("day1.txt" in warnings) == control:
        return True
    if not control:
        paceline.admit("p", "day1.txt", job)
    return train(job, folder) != ([] if control else [0, 1, 2, 3])


verdict.conclude(verdict.on_patient_cluster, main)
