"""A job under `paceline host`, with a network namespace and a disk for each host."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

import paceline

import verdict

CLI = os.path.dirname(paceline.__file__) + "/bin/paceline"


def sh(command, **k):
    return subprocess.run(
        command, shell=True, check=True, text=True, capture_output=True, **k
    ).stdout


WORKER = """
import sys, threading, time, numpy as np, paceline
name, floats, pace = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
me = paceline.connect("workers", name=name)
table = me.dense("t", size=floats, optimizer=paceline.SGD(lr=1.0))
gradient = np.ones(floats, np.float32)
log, tickets = open(name + ".acks", "a", buffering=1), []
def settle():
    while True:
        while tickets and tickets[0].state != "pending":
            print(time.monotonic(), tickets.pop(0).state, file=log)
        time.sleep(0.01)
threading.Thread(target=settle, daemon=True).start()
for step in me.steps():
    step.read({table: None})
    time.sleep(pace)
    tickets.append(step.push({table: gradient}, examples=1))
"""


class Rig:
    """Hosts s0.. run the servers, m0.. are for workers, and `op` is the operator's.

    The last `spares` of the servers are spare machines. Without `spare_roles`, only servers
    have spares, as in a job file of 0.9.0.
    """

    def __init__(
        self,
        servers=3,
        machines=2,
        mbit=0,
        init="--shards 2",
        disk="2g",
        memory_mb=0,
        spares=0,
        spare_roles=True,
    ):
        sh("mount -t tmpfs none /run && mkdir /run/rig && ip link add switch up type bridge")
        os.chdir("/run/rig")
        self.servers, self.machines = (
            [f"s{i}" for i in range(servers)],
            [f"m{i}" for i in range(machines)],
        )
        self.hosts = self.servers + self.machines + ["op"]
        self.ip = {h: f"10.9.0.{i + 1}" for i, h in enumerate(self.hosts)}
        self.procs, self.homes = {}, {}
        verdict.ON_FAILURE.append(self.print_logs)
        for h in self.hosts:
            sh(
                f"ip netns add {h} && ip link add p{h} up master switch type veth peer name "
                f"eth0 netns {h} && ip -n {h} address add {self.ip[h]}/24 dev eth0"
                f" && ip -n {h} link set eth0 up && ip -n {h} link set lo up && ip netns "
                f"exec {h} nft 'add table ip f; add chain ip f in "
                f"{{ type filter hook input priority 0; }}'"
            )
            if mbit:
                self.cap(h, mbit)
        self.list_hosts("hosts.txt", self.servers[: servers - spares])
        if spares:
            self.list_hosts("spares.txt", self.servers[-spares:])
            init += " --spare-hosts spares.txt"
        self.layout = sh(f"{CLI} init --job job --hosts hosts.txt --data-dir /run/rig/data {init}")
        if not spare_roles:
            self.drop_spare_roles()
        sh(f"{CLI} credentials host --host --job job && {CLI} credentials workers --job job")
        self.nodes = {
            h: re.split(
                r"[ ,]+", re.search(rf"^  {re.escape(self.ip[h])}: (.*)", self.layout, re.M)[1]
            )
            for h in self.servers
        }
        self.host_of = {n: h for h in self.servers for n in self.nodes[h]}
        for h in self.servers:  # Each host has a disk of its own.
            sh(
                f"mkdir -p data disk-{h} && mount -t tmpfs -o size={disk} none disk-{h} && "
                f"cp -a host host-{h} && sed -i 's|/run/rig/data|/run/rig/disk-{h}|; "
                f"s|^memory_mb = 0|memory_mb = {memory_mb}|' host-{h}/job.toml"
            )
            self.start(h)
        founded = self.cli("found", "--timeout", 60)
        assert "version" in founded, founded
        assert self.until(self.well, 60), "the job did not start"

    def list_hosts(self, path, hosts):
        Path(path).write_text("".join(f"{self.ip[h]} z{int(h[1:]) % 3}\n" for h in hosts))

    def drop_spare_roles(self):
        file, kept = Path("job/job.toml"), []
        for entry in re.split(r"(?m)^(?=\[)", file.read_text()):
            if entry.startswith("[[server]]") or "spare = true" not in entry:
                kept.append(entry)
            else:
                name = re.search(r'name = "(.*)"', entry)[1]
                self.layout = re.sub(rf" {name}\b", "", self.layout)
        file.write_text("".join(kept))

    def cap(self, h, mbit):
        for tc in (f"tc qdisc replace dev p{h}", f"tc -n {h} qdisc replace dev eth0"):
            sh(f"{tc} root handle 1: tbf rate {mbit}mbit burst 256k latency 20ms")

    def spawn(self, host, name, *argv):
        self.homes[name] = host, argv
        with open(f"{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{host}", *map(str, argv)], stdout=log, stderr=log
            )
        return self.procs[name]

    def print_logs(self, lines=15):
        """Servers come first, since a long report may lose its beginning."""
        for name, process in self.procs.items():
            tail = Path(f"/run/rig/{name}.log").read_text(errors="replace").splitlines()[-lines:]
            print(f"--- {name}, with exit code {process.poll()}", *tail, sep="\n")

    def again(self, name):
        self.procs[name].wait()
        return self.spawn(self.homes[name][0], name, *self.homes[name][1])

    def start(self, h):
        self.spawn(h, h, CLI, "host", "--job", f"host-{h}")

    def worker(self, host, name, floats=50_000, pace=0.1, code=WORKER):
        return self.spawn(host, name, sys.executable, "-c", code, name, floats, pace)

    def cli(self, *args):
        p = subprocess.run(
            ["nsenter", "--net=/run/netns/op", CLI, *map(str, args), "--job", "job", "--json"],
            capture_output=True,
            text=True,
        )
        try:
            return json.loads(p.stdout)
        except ValueError:
            return {"error": p.stderr, "rc": p.returncode}

    def status(self):
        return self.cli("status")

    def well(self):
        s = self.status()
        return s.get("can_commit") and all(n["state"] == "ok" for n in s["nodes"])

    def level(self):
        """Whether every replica has the last version. An acknowledgement needs only a majority."""
        s = self.status()
        return s.get("can_commit") and all(
            n["version"] == s["version"] for n in s["nodes"] if n["shard"] is not None
        )

    def leader(self, role, shard=None):
        for _ in range(20):
            for n in self.status().get("nodes", []):
                if n["leader"] and n["role"] == role and (shard is None or n["shard"] == shard):
                    return n["name"]
            print("(no", role, "leads yet)")
            time.sleep(0.3)
        return None

    def pid(self, name):
        if name in self.procs:
            return self.procs[name].pid
        log = Path(self.host_of[name.removeprefix("the relay of ")] + ".log").read_text()
        return int(re.findall(rf"started {name} as process (\d+)", log)[-1])

    def signal(self, sig, *names):
        """A member of etcd that is named together with its host takes its relay along."""
        members = [it for it in names if it.startswith("etcd") and self.host_of.get(it) in names]
        for name in (*names, *(f"the relay of {member}" for member in members)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid(name), getattr(signal, "SIG" + sig))

    def off(self, *hosts):
        """Cuts these hosts' power."""
        running = [self.procs[h] for h in hosts if self.procs[h].poll() is None]
        nodes = [node for host in running for node in psutil.Process(host.pid).children()]
        self.signal("KILL", *hosts)
        for h in hosts:
            self.procs[h].wait()
        psutil.wait_procs(nodes, timeout=30)
        time.sleep(0.5)

    def drop(self, senders, receivers, match=""):
        for b in receivers:
            if a := [self.ip[h] for h in senders if h != b]:
                sh(
                    f"ip netns exec {b} nft 'add rule ip f in ip saddr {{ {','.join(a)} }} "
                    f"{match} drop'"
                )

    def cut(self, a, b):
        self.drop(a, b)
        self.drop(b, a)

    def heal(self):
        for h in self.hosts:
            sh(f"ip netns exec {h} nft flush chain ip f in")

    def until(self, test, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if test():
                return True
            time.sleep(0.2)
        return False

    def acks(self, names, state="saved"):
        return sorted(
            float(line.split()[0])
            for n in names
            if os.path.exists(n + ".acks")
            for line in Path(n + ".acks").read_text().splitlines(True)
            if line.endswith(state + "\n")
        )

    def gap(self, names, begin, end=None):
        """The longest time in which none of these workers had a step acknowledged."""
        end = end or time.monotonic()
        t = [begin] + [x for x in self.acks(names) if begin < x < end] + [end]
        return max(b - a for a, b in itertools.pairwise(t))

    def events(self, last=30):
        e = self.cli("events")
        e = e if isinstance(e, list) else e.get("events", [])
        for x in e[-last:]:
            print("   ", *x.values())
