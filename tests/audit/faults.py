"""The episodes. Each starts from a healthy job, and stays within what is promised."""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import marks
from rig import CLIENTS, PYTHON, Broken, wait_until

# A connection gets through only once its port is known, so that none slips past the cut.
RULES = """flush ruleset
table inet audit {{ chain input {{ type filter hook input priority 0
  tcp flags == syn tcp sport != {{ {known} }} drop
  tcp sport {{ {one} }} tcp dport {{ {other} }} drop
  tcp sport {{ {other} }} tcp dport {{ {one} }} drop
}}; }}
"""


def threads_are(pid, states):
    with suppress(FileNotFoundError, ProcessLookupError):
        stats = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat")]
        return all(stat.rpartition(") ")[2][0] in states for stat in stats)
    return not Path(f"/proc/{pid}").exists()


def kill(*nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    wait_until(lambda: all(threads_are(node["pid"], "ZX") for node in nodes), "a kill")


@contextmanager
def paused(*nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    wait_until(lambda: all(threads_are(node["pid"], "T") for node in nodes), "a pause")
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def wipe(node, replacement=None):
    shutil.rmtree(node["data_dir"])
    if replacement:
        replacement.rename(node["data_dir"])


def partition(one, other, seconds):
    """Cuts two sets of pids apart, in this run's own network namespace."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        sockets = subprocess.check_output(["ss", "-tanpH"], text=True)
        owners = re.findall(r"^\S+ +\d+ +\d+ +\S+:(\d+) .*pid=(\d+)", sockets, re.MULTILINE)
        sides = {"one": one, "other": other, "known": {int(pid) for _, pid in owners}}
        ports = {
            side: ",".join({"1"} | {port for port, pid in owners if int(pid) in pids})
            for side, pids in sides.items()
        }
        subprocess.run(["nft", "-f", "-"], input=RULES.format(**ports), text=True, check=True)
        time.sleep(0.1)
    subprocess.run(["nft", "flush", "ruleset"], check=True)


class Episodes:
    def __init__(self, job, fleet, record, random, durable):
        self.job, self.fleet, self.record, self.random = job, fleet, record, random
        self.durable = durable

    def victims(self, role, count=1, **wanted):
        """Nodes of one group in random order, but usually the leader first."""
        nodes = self.job.nodes(role=role, **wanted)
        self.random.shuffle(nodes)
        if self.random.random() < 0.7:
            nodes.sort(key=lambda node: not node["leader"])
        self.record("victims", names=[node["name"] for node in nodes[:count]])
        return nodes[:count]

    def replicas(self, count=1):
        return self.victims("replica", count, shard=self.random.randrange(3))

    def minorities(self):
        """One node each of some of the shards, the coordinators and etcd."""
        groups = [("replica", {"shard": shard}) for shard in range(3)]
        groups += [("coordinator", {}), ("etcd", {})]
        chosen = self.random.sample(groups, self.random.choice([1, 1, 2, 3, 5]))
        return [self.victims(role, **wanted)[0] for role, wanted in chosen]

    def stall(self, *shards):
        """Marks a time in which nothing may be acknowledged."""
        began = time.time()
        time.sleep(5)
        self.record("stall", began=began, shards=shards)

    def old_copy(self, node):
        copy = self.job.folder / "old-copy"
        with paused(node):
            shutil.copytree(node["data_dir"], copy)
        self.job.heal()
        self.fleet.await_progress()
        return copy

    def kill(self):
        kill(*self.minorities())
        self.fleet.await_progress()

    def pause(self):
        with paused(*self.minorities()):
            time.sleep(self.random.uniform(0.1, 2))

    def partition(self):
        pids = {"client": {process.pid for process in self.fleet.processes.values()}}
        for node in self.job.nodes():
            pids.setdefault(node["role"], set()).add(node["pid"])
        one = {node["pid"] for node in self.minorities()}
        one |= set(self.random.sample(sorted(pids["client"]), self.random.randint(0, 2)))
        roles = self.random.sample(sorted(pids), self.random.choice([1, 2, 4]))
        self.record("cut", roles=roles)
        partition(one, set().union(*map(pids.get, roles)) - one, self.random.uniform(1, 4))

    def empty_disk(self):
        for node in self.minorities():
            kill(node)
            if node["role"] != "coordinator":
                wipe(node)

    def old_disk(self):
        (node,) = self.replicas()
        copy = self.old_copy(node)
        kill(node)
        wipe(node, copy)

    def damaged_disk(self):
        (node,) = self.replicas()
        kill(node)
        for path in Path(node["data_dir"]).iterdir():
            if path.suffix == ".log" or path.name == "snapshot":
                with path.open("r+b") as file:
                    file.seek(self.random.randrange(path.stat().st_size + 1))
                    file.write(self.random.randbytes(64))

    def forgetful_majority(self):
        """One replica lags and one forgets. Together they must not stand in for the third."""
        keeper, forgetful, laggard = self.replicas(3)
        copy = self.old_copy(forgetful) if self.random.random() < 0.5 else None
        kill(laggard)
        self.fleet.await_progress()
        with paused(keeper):
            kill(forgetful)
            wipe(forgetful, copy)
            if self.random.random() < 0.5:
                kill(*self.job.nodes(role="coordinator"))
            began = time.time()
            with suppress(Broken):
                self.job.run("up", "--timeout", 4)
            self.record("stall", began=began, shards=[])

    def outrun_etcd(self):
        """Replicas log a round that etcd has not recorded. Then all die, and one forgets."""
        if not self.durable:
            return self.no_coordinator()
        away, forgetful = self.replicas(2)
        copy = self.old_copy(forgetful) if self.random.random() < 0.5 else None
        nodes = self.job.nodes()
        for node in self.job.nodes(role="etcd"):
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(self.random.uniform(0.02, 0.2))
        kill(*(node for node in nodes if node["name"] != away["name"]))
        wipe(forgetful, copy)
        with paused(away), suppress(Broken):
            self.job.run("up", "--timeout", 3)
        return None

    def no_majority(self):
        nodes = self.replicas(2)
        killed = self.random.randint(0, 2 if self.durable else 1)
        kill(*nodes[:killed])
        with paused(*nodes[killed:]):
            self.stall(nodes[0]["shard"])

    def no_etcd(self):
        kill(*self.victims("etcd", 2))
        self.stall()

    def no_coordinator(self):
        kill(*self.victims("coordinator", 3))
        time.sleep(self.random.uniform(0, 1))

    def empty_etcd(self):
        nodes = self.victims("etcd", self.random.randint(2, 3))
        kill(*nodes)
        for node in nodes:
            wipe(node)

    def kill_everything(self):
        if not self.durable:
            return self.down()
        for lane in range(marks.LANES):
            self.fleet.processes[lane].kill()
        kill(*self.job.nodes())
        self.job.run("up")
        for lane in range(marks.LANES):
            self.fleet.start(lane)
        return None

    def down(self):
        self.job.run("down")

    def rolling_restart(self):
        began = time.time()
        self.job.run("restart", "--rolling")
        self.record("gentle", began=began)

    def move(self):
        """There and back, because etcd may be emptied later, and slots are then the job file's."""
        (node,) = self.victims("replica", shard=0)
        self.job.run("move", node["name"], "--to", "spare0", "--timeout", 90)
        self.job.heal()
        self.fleet.await_progress()
        self.job.run("move", "spare0", "--to", node["name"], "--timeout", 90)

    def worker_kill(self, lane):
        self.fleet.processes[lane].kill()
        self.fleet.start(lane)

    def worker_leave(self, lane):
        self.fleet.stop(lane)
        self.fleet.start(lane)

    def worker_replace(self, lane):
        old = self.fleet.processes[lane]
        self.fleet.start(lane)
        self.fleet.await_exit(old, f"the old w{lane} to learn that it is replaced")

    def worker_evict(self, lane):
        with suppress(Broken):  # It may be dead already.
            self.job.run("evict", f"w{lane}")

    def worker_pause(self, lane):
        """The others must go on without it."""
        began = time.time()
        with paused({"pid": self.fleet.processes[lane].pid}):
            time.sleep(self.random.uniform(0, 2))
            self.fleet.await_progress([other for other in self.fleet.workers() if other != lane])
        self.record("held", began=began, life=self.fleet.life[lane], until=time.time())

    def worker_hang(self, lane):
        if CLIENTS[lane][0] != PYTHON:
            lane = next(other for other in self.fleet.workers() if CLIENTS[other][0] == PYTHON)
        began = time.time()
        self.fleet.processes[lane].send_signal(signal.SIGUSR1)
        time.sleep(4)
        self.record("held", began=began, life=self.fleet.life[lane], until=time.time())


WORKER_FAULTS = [name for name in vars(Episodes) if name.startswith("worker_")]
# A worker's fault runs beside each of these.
SHARED = ["pause", "partition", "empty_disk", "damaged_disk", "no_majority", "no_etcd"]
SHARED += ["no_coordinator", "empty_etcd", "down"]
# These watch the workers, or restart them.
ALONE = ["kill", "old_disk", "forgetful_majority", "kill_everything", "rolling_restart", "move"]
ALONE += ["outrun_etcd"]
