"""A job, as its operator's commands reach it."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import paceline


def start_python(*arguments, job="", **options):
    environment = {**os.environ, "PACELINE_JOB": str(job)}
    command = [sys.executable, *map(str, arguments)]
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True, **options)


def as_over_links(job):
    """A job file whose servers' addresses are spelled so that they are not known as loopback."""
    far = Path(job, "far.toml")
    text = Path(job, "job.toml").read_text()
    text = text.replace("trusted_network = false", "trusted_network = true")
    head, mark, servers = text.partition("[[server]]")
    far.write_text(head + mark + servers.replace('"127.', '"0x7f.'))
    return far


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
