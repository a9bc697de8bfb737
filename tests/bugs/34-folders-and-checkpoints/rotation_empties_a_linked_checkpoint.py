"""A rotation deletes the files of a checkpoint that lies outside its series.

The operator keeps one checkpoint for good: it is moved to an archive, and a symbolic link takes its
place in the series. When its turn comes, the rotation follows the link and empties the archive's
folder, without a word. With --control a copy is archived, and there is no link.

Kind: lost data, and a regression: 0.8.0 removes only the link
Needs: a symbolic link in a series, as also when a new series is seeded with a base model
Promise: docs/checkpoints.md: `paceline checkpoint DIR --keep N` removes checkpoints of DIR
Cause: Checkpoint::RemoveUnlessHeld now moves the folder onto a notice that exists. rename() of a
  link onto a folder fails, and MoveFolder (src/runtime/storage/file.cc) takes any failure for
  overlayfs's, so it moves file by file, through the link.
"""

import os

import paceline

import rig
import verdict


def main(job, folder, control):
    def train_and_save():
        with paceline.connect(job) as worker:
            worker.begin().push({worker.dense("t", size=1): [1]}).wait(120)
        rig.sh(f"{rig.CLI} checkpoint series --keep 2 --job {job}")

    os.chdir(folder)
    with paceline.connect(job) as worker:
        worker.dense("t", size=1)
    train_and_save()
    first = "series/checkpoint-000001"
    rig.sh(f"cp -a {first} kept" if control else f"mv {first} kept && ln -s ../kept {first}")
    before = sorted(os.listdir("kept"))
    train_and_save()
    train_and_save()
    after = sorted(os.listdir("kept"))
    print("the archive held", before, "and now holds", after)
    return after != before


verdict.conclude(verdict.on_cluster, main)
