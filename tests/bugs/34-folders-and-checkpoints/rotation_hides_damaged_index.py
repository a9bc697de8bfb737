"""`checkpoint --keep` says nothing of a checkpoint whose `index` is damaged or missing, and never
removes it.

The operator sees three folders and no warning, and learns only at a restore that one is of no use.
Its shard files stay for ever. The control damages a shard's file instead, which is named.

Kind: broken promise
Needs: ordinary fault (a damaged or half-copied checkpoint)
Promise: O5, docs/checkpoints.md "One that is damaged or lacks a file does not count, and is named
  in a warning"
Cause: src/admin/checkpoint/series.cc, Outlived passes over a checkpoint that Checkpoint::TryOpen
  cannot open, and only Restores warns.
"""

import subprocess

import paceline

import verdict


def main(job, folder, control):
    command = ["paceline", "checkpoint", folder, "--keep", "3", "--job", job]
    said = []
    with paceline.connect(job) as worker:
        table = worker.dense("t", 4)
        for number in range(1, 5):
            worker.begin().push({table: [1.0] * 4}).wait()
            done = subprocess.run(command, capture_output=True, text=True, check=True)
            said.append(done.stdout + done.stderr)
            if number == 3:
                file = folder / "checkpoint-000002" / ("shard-0000" if control else "index")
                data = file.read_bytes()
                file.unlink()  # Later ones may have links to it.
                file.write_bytes(data[:-64])
    print(said[-1], sorted(it.name for it in folder.iterdir()))
    return "checkpoint-000002" not in said[-1]


verdict.conclude(verdict.on_cluster, main)
