"""A short log grows at its path, is set aside and is retired. After 4,200 other files are named as
copies or moves, it grows again and is rotated. Lines 100 to 199, which were never trained, are
skipped. The control has no such copies, and trains them.

Promise: docs/data.md (The contract), and test_lines_that_were_set_aside_are_not_skipped.
"""

import os

import paceline

import verdict


def main(job, folder, control):
    def put(name, rows):
        (folder / name).write_text("".join(f"{row}\n" for row in rows))
        os.utime(folder / name, (1e9, 1e9))

    def train():
        with paceline.connect(job) as worker:
            loop = worker.steps(paceline.FilePass("p", folder, 500))
            return [int(line) for _, lines in loop for line in lines]

    put("other", [-1])
    for end in 100, 200:
        put("log", range(end))
        train()
    paceline.retire("p", "log", job)
    for copy in range(0 if control else 4200):
        put(f"other{copy}", [-1])
    train()
    put("log.1", range(300))
    print("expected: 200 lines\nseen:", len(rows := train()))
    return rows != list(range(100, 300))


verdict.conclude(verdict.on_patient_cluster, main)
