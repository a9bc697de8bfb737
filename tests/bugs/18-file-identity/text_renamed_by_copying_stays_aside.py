"""A copy of text that is renamed to train it too stays set aside if that gives it another inode.

In the control it keeps its inode.
"""

# Open: expected to fail.

import shutil

import paceline

import verdict


def train(job, folder):
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=500))
        return sum(len(lines) for _, lines in loop)


def main(job, folder, control):
    (folder / "a.csv").write_text("".join(f"ad,{i}\n" for i in range(1000)))
    train(job, folder)
    shutil.copy(folder / "a.csv", folder / "copy.csv")
    verdict.need(train(job, folder) == 0, "the copy is not set aside")
    (shutil.move if control else shutil.copy2)(folder / "copy.csv", folder / "again.csv")
    (folder / "copy.csv").unlink(missing_ok=True)
    print(lines := train(job, folder), "of 1000 lines were trained")
    return lines != 1000


verdict.conclude(verdict.on_cluster, main)
