"""Stores what the installed release writes, as the archive that is named. Run it once a release.

    python tests/formats/record.py tests/formats/jobs-VERSION.tar.xz

The archive holds two whole job folders, a checkpoint, an export, and what the release read from
them and made of more training. Its keys and secrets guard nothing but these jobs.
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

import numpy as np
import story
from story import run

import paceline

SETTINGS = "--set", "window=6", "--set", "replace_timeout=600"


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
    assert Path(job, "data", name, "snapshot").exists()


def train(job, reshape):
    with paceline.connect(job, name="w") as worker:
        story.declare(worker)
        push_ballast(worker)
        story.train(worker, range(6))
        story.train_pass(worker, "finished")
        run(job, "mode", "lockstep")
        run(job, "lr", 0.03, "--table", "adam.sparse")
        story.train(worker, range(6, 12))
    reshape()
    with paceline.connect(job, name="other") as worker:
        story.train(worker, [12])
        run(job, "mode", "async")
        story.train(worker, [13, 14])
        story.train_pass(worker, "half", steps=3)
    run(job, "set", "stuck_timeout=45")
    with paceline.connect(job, name="w") as worker:
        run(job, "mode", 2)
        story.train(worker, range(15, 26))
        run(job, "lr", 0.07, "--table", "adagrad.dense")  # Its boundary is still ahead at the end.


def record_disk(job):
    """Shard 0 keeps its whole log, but for a moved slot. Shard 1 has a snapshot, then rounds."""
    run(job, "up", "--shards", 2, "--spares", 2, "--mode", 5, *SETTINGS)
    run(job, "down")
    run(job, "certs")
    run(job, "credentials", "workers")
    run(job, "up")

    def reshape():
        run(job, "move", "shard0-c", "--to", "spare0")
        for slot in "abc":
            rebuild(job, f"shard1-{slot}")

    train(job, reshape)
    run(job, "checkpoint", "checkpoint")
    run(job, "export", "model.safetensors")


def record_memory(job):
    options = "--durability", "memory", "--checkpoint-every", 0
    run(job, "up", "--shards", 2, "--mode", 5, *options, *SETTINGS)
    train(job, lambda: None)


def main(archive):
    stored = Path("stored")
    stored.mkdir()
    expected = {}
    for job, record in {"disk": record_disk, "memory": record_memory}.items():
        try:
            record(job)
            expected[job] = {"weights": story.weights(job), "status": story.status(job)}
            del expected[job]["status"]["nodes"]
            run(job, "down")
            subprocess.run(["cp", "-a", "--sparse=always", job, stored], check=True)
            shutil.rmtree(stored / job / "logs")
            run(job, "up")
            expected[job]["going on"] = story.go_on(job)
        finally:
            run(job, "down")
    for name in ("checkpoint", "model.safetensors", "workers"):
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
