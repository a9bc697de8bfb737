"""The suite runs against the installed package, and its `paceline` command."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import paceline

# Tests run side by side. With a thread a core each, PyTorch spends its time spinning at barriers.
os.environ["OMP_NUM_THREADS"] = "1"


def start_python(*arguments, job="", **options):
    environment = {**os.environ, "PACELINE_JOB": str(job)}
    command = [sys.executable, *map(str, arguments)]
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True, **options)


class Cluster:
    def __init__(self, job):
        self.job = job

    def run(self, *arguments):
        command = [
            Path(sys.executable).with_name("paceline"),
            *map(str, arguments),
            "--job",
            self.job,
        ]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self):
        return json.loads(self.run("status", "--json"))

    def connect(self, name, **options):
        return paceline.connect(self.job, name=name, timeout=60, **options)

    def observe(self, table, keys=None):
        return paceline.observe(self.job).read({table: keys}, timeout=60)[table]

    def kill_primary(self):
        nodes = self.status()["nodes"]
        primary = next(node for node in nodes if node["role"] == "replica" and node["leader"])
        os.kill(primary["pid"], signal.SIGKILL)

    def python(self, *arguments, **options):
        """Starts a Python process whose default job is this one."""
        return start_python(*arguments, job=self.job, **options)


@pytest.fixture
def up(tmp_path):
    """Starts a cluster with the options of `paceline up`, as keywords.

    A `patient` one declares no worker dead just because a busy machine has kept it silent.
    """
    cluster = Cluster(tmp_path / "job")

    def start(patient=False, **options):
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        cluster.run("up", *flags)
        if patient:
            cluster.run("set", "silent_timeout=60")
        return cluster

    yield start
    if cluster.job.exists():
        cluster.run("down")


@pytest.fixture
def python():
    return start_python


@pytest.fixture
def repository():
    return Path(__file__).parents[2]
