"""A short log is set aside and admitted. It then grows and is rotated, and all of it is trained
again. So is one that release 0.8.0 took. In the control the pass takes the log unasked.

Promise: docs/data.md (The contract): each row is trained once, however files are moved
"""
# Open: rows are trained twice, which the contract for files leaves out.

import os

import paceline

import verdict


def main(job, folder, control):
    def train(name, rows):
        (folder / name).write_text("".join(f"{row}\n" for row in rows))
        os.utime(folder / name, (1e9, 1e9))
        with paceline.connect(job) as worker:
            loop = worker.steps(paceline.FilePass("p", folder, 500))
            return [int(line) for _, lines in loop for line in lines]

    train("other", [-1])
    if not control:
        train("log", [-2])
        train("log", range(100))
        paceline.admit("p", "log", job)
    verdict.need(train("log", range(100)) == list(range(100)), "the short log")
    print("expected: 100 lines\nseen:", len(rows := train("log.1", range(200))))
    return rows != list(range(100, 200))


verdict.conclude(verdict.on_patient_cluster, main)
