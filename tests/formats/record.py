"""Stores what the installed release writes, as the archive that is named. Run it once a release.

    unshare --uts sh -c 'hostname recorder &&
        python tests/formats/record.py tests/formats/jobs-VERSION.tar.xz'

The archive holds two whole job folders, a checkpoint, two exports, and what the release read from
them and made of more training. Its keys and secrets guard nothing but these jobs. Events name the
host, hence the `unshare`.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import format3 as training
import numpy as np
import story
from story import run

import paceline

SETTINGS = "--set", "window=6", "--set", "replace_timeout=600", "--set", "departed_kept=2"


def push_ballast(worker):
    """Logs more than peers keep in memory, so that a newcomer must start from a snapshot."""
    ballast = worker.dense("ballast", 200_000)
    for _ in range(14):
        worker.begin().push({ballast: np.ones(200_000)}).wait()


def nodes(job):
    return {node["name"]: node for node in story.status(job)["nodes"]}


def rebuild(job, name):
    os.kill(nodes(job)[name]["pid"], signal.SIGKILL)
    while nodes(job)[name]["pid"]:
        time.sleep(0.1)
    shutil.rmtree(f"{job}/data/{name}")
    run(job, "up")
    while any(node["state"] != "ok" for node in nodes(job).values()):
        time.sleep(0.1)


def roll_back(job):
    checkpoint = f"{job}-before"
    run(job, "checkpoint", checkpoint)
    training.tell(job, training.UNDONE)
    run(job, "restore", checkpoint, "--replace")


def train(job, move=lambda: None, rebuild_shard=lambda: None):
    with paceline.connect(job, name="w") as worker:
        story.declare(worker)
        push_ballast(worker)
        story.train(worker, range(6))
        story.train_pass(worker, "finished")
        run(job, "mode", "lockstep")
        run(job, "lr", 0.03, "--table", "adam.sparse")
        story.train(worker, range(6, 12))
    restored, early, late = training.CHAPTERS
    training.tell(job, restored)
    move()
    roll_back(job)  # It overwrites every row, so it would hide a fault in reading them.
    training.tell(job, early)
    rebuild_shard()
    training.tell(job, late)
    with paceline.connect(job, name="other") as worker:
        story.train(worker, [12])
        run(job, "mode", "async")
        story.train(worker, [13, 14])
        story.train_pass(worker, "half", steps=3, fingerprint=story.half_mark(job))
    run(job, "set", "stuck_timeout=45")
    with paceline.connect(job, name="w") as worker:
        run(job, "mode", 2)
        story.train(worker, range(15, 26))
        run(job, "lr", 0.07, "--table", "adagrad.dense")  # Its boundary is still ahead at the end.


def record_disk(job):
    """Shard 0 keeps its whole log, but for a moved slot, whose snapshot is from before the
    rollback. Shard 1 has a snapshot from after it, then rounds.
    """
    run(job, "up", "--shards", 2, "--spares", 2, "--mode", 5, *SETTINGS)
    run(job, "down")
    run(job, "certs")
    run(job, "credentials", "workers")
    run(job, "up")

    def rebuild_shard():
        for slot in "abc":
            rebuild(job, f"shard1-{slot}")

    train(job, lambda: run(job, "move", "shard0-c", "--to", "spare0"), rebuild_shard)
    snapshots = {file.parent.name for file in Path(job).glob("data/*/snapshot")}
    assert snapshots == {"spare0", "shard1-a", "shard1-b", "shard1-c"}, snapshots
    run(job, "checkpoint", "checkpoint")
    run(job, "export", "model.safetensors")
    run(job, "export", "averaged.safetensors", "--averaged")


def record_memory(job):
    options = "--durability", "memory", "--checkpoint-every", 0
    run(job, "up", "--shards", 2, "--mode", 5, *options, *SETTINGS)
    train(job)


def go_on_unstopped(job):
    """What a job makes of the same training if it never reads its files."""
    try:
        record_memory(job)
        return training.go_on(job)
    finally:
        run(job, "down")


def main(archive):
    stored = Path("stored")
    stored.mkdir()
    training.write_files(Path("files"))
    Path("files/fingerprint").write_text("forty items")
    unstopped = go_on_unstopped("unstopped")
    expected = {}
    for job, record in {"disk": record_disk, "memory": record_memory}.items():
        try:
            record(job)
            expected[job] = {"weights": training.weights(job), "status": story.status(job)}
            del expected[job]["status"]["nodes"]
            run(job, "down")
            subprocess.run(["cp", "-a", "--sparse=always", job, stored], check=True)
            shutil.rmtree(stored / job / "logs")
            for file in [*stored.glob(f"{job}/run/*.pid"), stored / job / "home"]:
                file.unlink()  # It names the machine's boot or disk.
            run(job, "up")
            expected[job]["going on"] = training.go_on(job)
            np.testing.assert_equal(expected[job]["going on"], unstopped)
        finally:
            run(job, "down")
    for name in ("checkpoint", "model.safetensors", "averaged.safetensors", "workers", "files"):
        shutil.move(name, stored)
    (stored / "expected.json").write_text(json.dumps(expected))
    anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
    subprocess.run(
        ["tar", *anonymous, "-SI", "xz -9", "-cf", archive, "-C", stored, "."], check=True
    )


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main(target)
