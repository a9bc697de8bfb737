"""The rest of a half-trained log is set aside as edited when its trained archive is deleted.

clicks.log is trained and rotated by copytruncate. A worker sees both files, trains part of the new
log, and is stopped. clicks.log.1, which is all trained, is deleted. In the control it stays.
"""

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    log, archive = folder / "clicks.log", folder / "clicks.log.1"
    put(log, text(range(3000)))
    train(job, folder)
    put(archive, log.read_bytes())
    put(log, text(range(3000, 9000)))
    train(job, folder, steps=4)
    if not control:
        archive.unlink()
    train(job, folder)
    train(job, folder)
    return is_broken(job, 9000)


verdict.conclude(verdict.on_cluster, main)
