"""The job and the client processes of one run, seen only through the command line."""

import json
import ssl
import subprocess
import sys
import time
from contextlib import suppress
from http.client import HTTPSConnection
from pathlib import Path

import marks

PATIENCE = 90  # Seconds, for whatever is promised to happen in the end.
PYTHON = [sys.executable, "-X", "faulthandler", str(Path(__file__).with_name("client.py"))]
WANDERER = [*PYTHON[:-1], str(Path(__file__).with_name("wanderer.py"))]
CPP = ["audit-client"]
# By lane. Lanes 0 and 5 lag, odd lanes use the cache and prefetch, and even ones previews.
WORKERS = [(PYTHON, style) for style in ("begin", "pass", "batches", "steps")]
WORKERS += [(CPP, style) for style in ("begin", "pass", "pass", "steps")]
CLIENTS = [
    *WORKERS,
    (PYTHON, "observe"),
    (CPP, "observe"),
    (PYTHON, "snapshot"),
    (PYTHON, "follow"),
]


class Broken(Exception):
    """A promise that the driver itself saw broken."""


def wait_until(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise Broken(f"waited {PATIENCE} s for {what}")
        time.sleep(0.1)


def command(*words):
    """Gives the command's report, and raises Broken if it fails."""
    words = ["paceline", *map(str, words)]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    if done.returncode:
        raise Broken(f"{' '.join(words)} exited with {done.returncode}: {done.stderr.strip()}")
    return json.loads(done.stdout) if "--json" in words else done.stdout


class Job:
    def __init__(self, folder):
        self.folder = folder

    def run(self, *words):
        return command(*words, "--job", self.folder)

    def status(self):
        return self.run("status", "--json")

    def nodes(self, **wanted):
        return [node for node in self.status()["nodes"] if wanted.items() <= node.items()]

    def heal(self):
        self.run("up")
        wait_until(
            lambda: all(node["state"] == "ok" for node in self.nodes()), "all nodes to be ok"
        )

    def check_etcd(self):
        """Members that have diverged stop the job only once coordinators ask different ones."""
        files = self.folder / "etcd-tls"
        tls = ssl.create_default_context(cafile=files / "ca.pem")
        tls.load_cert_chain(files / "client.pem", files / "client.key")
        revisions = []
        for member in self.nodes(role="etcd") * 2:
            with suppress(OSError, KeyError):  # An election is no divergence.
                gateway = HTTPSConnection(member["address"], timeout=5, context=tls)
                gateway.request("POST", "/v3/kv/range", json.dumps({"key": "AA=="}))
                revisions.append(int(json.load(gateway.getresponse())["header"]["revision"]))
        if revisions != sorted(revisions):
            raise Broken(f"etcd's members, asked in turn, gave the revisions {revisions}")


class Fleet:
    """Each process has a number, its life, and records into records/LIFE.jsonl.

    A lane's lives rise, and no two lanes share one, so machines need not agree on them.
    """

    def __init__(self, out, job, config, record):
        self.out, self.job, self.config, self.record = out, job, config, record
        self.processes = {}
        self.life = {}

    def start(self, lane):
        self.life[lane] = lane + 1
        while self.path(lane).exists():
            self.life[lane] += len(CLIENTS)
        life = self.life[lane]
        program, style = CLIENTS[lane]
        if "wandering" in self.config and lane < marks.LANES:
            program = WANDERER
        self.record("start", life=life, lane=lane, style=style, in_python=program != CPP)
        self.path(lane).touch()
        words = [self.job, self.path(lane), style, lane, life, self.config]
        with self.path(lane).with_suffix(".log").open("w") as log:
            words = [*program, *map(str, words)]
            self.processes[lane] = subprocess.Popen(words, stdout=log, stderr=log)

    def path(self, lane):
        return self.out / "records" / f"{self.life[lane]}.jsonl"

    def await_exit(self, process, what):
        wait_until(lambda: process.poll() is not None, what)
        if process.returncode:
            raise Broken(f"{process.args} exited with {process.returncode}")

    def stop(self, *lanes):
        for lane in lanes:
            self.processes[lane].terminate()
        for lane in lanes:
            self.await_exit(self.processes[lane], f"client {lane} to leave")

    def workers(self):
        return [lane for lane in self.processes if lane < marks.LANES]

    def await_progress(self, lanes=None):
        """Waits until each of these workers has saved a step that it pushed after this call."""
        lanes = self.workers() if lanes is None else lanes
        offsets = {lane: self.path(lane).stat().st_size for lane in lanes}

        def has_saved(lane):
            if (code := self.processes[lane].poll()) is not None:
                raise Broken(f"w{lane}, life {self.life[lane]}, exited by itself with {code}")
            with self.path(lane).open("rb") as file:
                file.seek(offsets[lane])
                events = [json.loads(line) for line in file.read().split(b"\n")[1:-1]]
            pushed = {event["step"] for event in events if event["event"] == "push"}
            return any(event["event"] == "saved" and event["step"] in pushed for event in events)

        for lane in lanes:
            wait_until(lambda lane=lane: has_saved(lane), f"w{lane} to save a step")
