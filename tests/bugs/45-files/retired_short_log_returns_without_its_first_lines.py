"""A short log is taken, lost before any of it is trained, and retired. It returns with more lines,
and only those are trained. The control does not retire it, and trains all.

Promise: docs/data.md (The contract): each row is trained once
"""
# Open: a pass does not remember how much of a retired file it had trained.

import os

import paceline

import verdict


def main(job, folder, control):
    def put(name, rows):
        (folder / name).write_text("".join(f"{row}\n" for row in rows))
        os.utime(folder / name, (1e9, 1e9))

    def steps(worker):
        return worker.steps(paceline.FilePass("p", folder, 500))

    def train():
        with paceline.connect(job) as worker:
            return sorted(int(line) for _, lines in steps(worker) for line in lines)

    put("other", [-1])
    train()
    put("log", range(100))
    with paceline.connect(job) as worker:
        loop = steps(worker)
        next(loop)
        loop.close()
    (folder / "log").unlink()
    verdict.need(train() == [], "the lost log is not trained")
    if not control:
        paceline.retire("p", "log", job)
    put("log.1", range(200))
    print("expected: 200 lines\nseen:", len(rows := train()))
    return rows != list(range(200))


verdict.conclude(verdict.on_patient_cluster, main)
