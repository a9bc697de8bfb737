"""The faults. At most one host's disk is lost at a time, so every saved step must survive."""

import collections
import contextlib
import fcntl
import itertools
import os
import random
import re
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import psutil
from rig import Rig, sh

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
ROLES = ("replica", "coordinator", "etcd")
AFTERSHOCKS = ["power_cut", "kill_host", "kill_host", "cut_host", "pause_host", "one_way_in"]
AFTERSHOCKS += [f"kill_{role}" for role in ROLES]
KINDS = [
    *(f"{verb}_{it}" for verb in ("kill", "pause") for it in ("worker", "machine", "host", *ROLES)),
    *("pause_reader", "power_cut", "no_majority", "move", "lose_host"),
    *("old_disk", "empty_disk", "damaged_disk", "power_cut_and_disk"),
    *("cut_host", "cut_machine", "cut_links", "cut_node", "one_way_in", "one_way_out", "split"),
    *("lossy", "slow_link", "resets"),
]
PAUSES, PAUSING = collections.Counter(), threading.Lock()


def try_sh(command):
    return subprocess.run(command, shell=True, capture_output=True, check=False).returncode == 0


def send(number, pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def pause(pids):
    """Gives a function that ends it. A process wakes once all of its pauses have ended."""

    def wake():
        with PAUSING:
            PAUSES.subtract(pids)
            send(signal.SIGCONT, [pid for pid in pids if not PAUSES[pid]])

    with PAUSING:
        PAUSES.update(pids)
        send(signal.SIGSTOP, pids)
    return wake


class Hosts(Rig):
    def __init__(self, options):
        self.ext4, spares = options.ext4, options.spare_hosts
        self.lost, self.keeps_zones = [], bool(options.reshards)
        self.has_spares = bool(spares) or "spares" in options.init
        self.has_successors = self.has_spares or bool(options.reshards)
        super().__init__(options.servers + spares, 3, init=options.init, disk="1g", spares=spares)
        self.in_use, self.spares = options.servers, self.servers[options.servers :]

    def well(self):
        status = self.status()
        if self.lost and "go-on" in status.get("waiting_for", ""):  # As the runbook says.
            self.cli("go-on", *(it for host in self.lost for it in ("--without", self.ip[host])))
        states = {node["state"] for node in status.get("nodes", [])}
        return status.get("can_commit") and states <= {"ok", "retired"}

    def zones(self):
        return [[it for it in self.servers if int(it[1:]) % 3 == zone] for zone in range(3)]

    def best_spread(self):
        """As many living servers as the job began with, over all zones, and the spares last."""
        in_turn = itertools.chain(*itertools.zip_longest(*self.zones()))
        return list(filter(None, in_turn))[: self.in_use]

    def start(self, host):
        if self.ext4 and not os.path.exists(f"{host}.img"):
            sh(f"truncate -s 900M {host}.img && mkfs.ext4 -q {host}.img")
            self.mount(host)
        super().start(host)

    def mount(self, host):
        lazily = "commit=600,data=writeback,noauto_da_alloc"
        sh(f"mount -o loop,discard,{lazily} {host}.img disk-{host}")

    def running(self, names):
        return [name for name in names if self.procs[name].poll() is None]

    def nodes_of(self, host):
        with contextlib.suppress(psutil.NoSuchProcess):
            return [node.pid for node in psutil.Process(self.pid(host)).children()]
        return []

    def off(self, *hosts):
        if hosts := self.running(hosts):
            # The nodes of a paused host would outlive it.
            send(signal.SIGSTOP, map(self.pid, hosts))
            send(signal.SIGKILL, [pid for host in hosts for pid in self.nodes_of(host)])
            super().off(*hosts)
        for host in hosts if self.ext4 else []:
            self.forget_unsynced(host)

    def forget_unsynced(self, host):
        assert sh(f"findmnt -no SOURCE disk-{host}").split()[-1].startswith("/dev/loop")
        disk = os.open(f"disk-{host}", os.O_RDONLY)
        fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH.to_bytes(4, "little"))
        os.close(disk)
        assert self.until(partial(try_sh, f"umount disk-{host}"), 10)
        self.mount(host)

    def copy_disk(self, host):
        try_sh(f"rm -rf old-{host}; cp -a disk-{host} old-{host}")


class Faults:
    """Each kind is a method, which may give a function that ends it. Healing ends the others."""

    def __init__(self, hosts, random, note, workers, readers):
        self.hosts, self.random, self.note = hosts, random, note
        self.workers, self.readers = workers, readers
        self.status = None  # The latest of a job that could commit.
        self.is_well, self.is_alone, self.has_lost_disk = True, True, False

    def deal(self, kind):
        verb, _, role = kind.partition("_")
        fault = (
            partial(getattr(self, f"{verb}_node"), role) if role in ROLES else getattr(self, kind)
        )
        began = time.monotonic()
        try:
            undo = fault()
        except (subprocess.CalledProcessError, OSError) as error:
            self.note("no_fault", kind=kind, msg=str(error)[:200])
            return None
        self.note("fault", kind=kind, t0=began)
        return undo

    def some(self, among):
        return self.random.sample(among, self.random.randint(1, len(among)))

    def node(self, role):
        nodes = [it for it in self.status["nodes"] if it["role"] == role]
        return self.random.choice([it for it in nodes if it["leader"]] * 4 + nodes)

    def host_of(self, node):
        return next(it for it in self.hosts.hosts if f"{self.hosts.ip[it]}:" in node["address"])

    def leading_host(self):
        return self.host_of(self.node("coordinator"))

    def pids(self, node):
        """Its own, if it runs."""
        host, name = self.host_of(node), "etcd[^ ]*" if node["role"] == "etcd" else node["name"]
        started = re.findall(rf"started {name} as process (\d+)", Path(f"{host}.log").read_text())
        return [pid for pid in map(int, started[-1:]) if pid in self.hosts.nodes_of(host)]

    # Clients.

    def freeze(self, names):
        began, wake = time.monotonic(), pause(list(map(self.hosts.pid, self.hosts.running(names))))

        def undo():
            wake()
            self.note("frozen", who=names, t0=began)

        return undo

    def kill_worker(self):
        self.hosts.procs[self.random.choice(self.workers)].kill()

    def kill_machine(self):
        for name in self.workers[self.random.randrange(3) :: 3]:
            self.hosts.procs[name].kill()

    def pause_worker(self):
        return self.freeze([self.random.choice(self.workers)])

    def pause_machine(self):
        return self.freeze(self.workers[self.random.randrange(3) :: 3])

    def pause_reader(self):
        return self.freeze([self.random.choice(self.readers)])

    # Servers.

    def kill_node(self, role):
        send(signal.SIGKILL, self.pids(self.node(role)))

    def pause_node(self, role):
        return pause(self.pids(self.node(role)))

    def stutter(self):
        """One primary after another loses its core in spells, so that waves go on without it."""
        while True:
            nodes = [it for it in self.status["nodes"] if it["role"] == "replica" and it["leader"]]
            pids = self.pids(random.choice(nodes)) if nodes else []
            for _ in range(20):
                wake = pause(pids)
                time.sleep(random.uniform(0.02, 0.15))
                wake()
                time.sleep(random.uniform(0.02, 0.15))

    def kill_host(self):
        self.hosts.off(host := self.random.choice(self.hosts.servers))
        if not self.has_lost_disk:
            self.hosts.copy_disk(host)

    def pause_host(self):
        if not (running := self.hosts.running(self.hosts.servers)):
            return None
        host = self.random.choice(running)
        return pause([self.hosts.pid(host), *self.hosts.nodes_of(host)])

    def power_cut(self):
        self.hosts.off(*self.hosts.servers)

    def no_majority(self):
        shard = [it for it in self.status["nodes"] if it["role"] == "replica" and it["shard"] == 0]
        pids = [pid for node in self.random.sample(shard[:3], 2) for pid in self.pids(node)]
        wake = pause(pids)
        time.sleep(0.05)
        began = time.monotonic()

        def undo():
            if len(pids) == 2 and self.is_alone and not self.hosts.has_successors:
                self.note("down", t0=began)
            wake()

        return undo

    def move(self):
        if self.hosts.has_spares:
            self.hosts.cli("move", self.node("replica")["name"], "--timeout", 2)

    # Disks.

    def take_disk(self, cuts_power, among=None):
        """That of a host which is now off, or None if the job could not spare one."""
        if self.has_lost_disk or not self.is_well:
            return None
        hosts = [it for it in self.hosts.servers if among is None or it in among]
        self.has_lost_disk, host = True, self.random.choice(hosts)
        self.hosts.off(*(self.hosts.servers if cuts_power else [host]))
        return host

    def empty_disk(self, is_old=False, cuts_power=False):
        if not (host := self.take_disk(cuts_power)):
            return
        parts = ["", "", *os.listdir(f"disk-{host}")[:9]] if self.random.random() < 0.5 else [""]
        part = self.random.choice(parts)
        sh(f"rm -rf disk-{host}/{part or '*'}")
        if is_old and os.path.exists(f"old-{host}/{part}"):
            sh(f"cp -a old-{host}/{part or '.'} disk-{host}/")
        sh(f"sync -f disk-{host}")

    def lose_host(self):
        """For good, if a spare machine has no role yet. A reshard needs a host in each zone."""
        nodes = self.status["nodes"]
        used = {self.host_of(it) for it in nodes if it["shard"] is not None}
        seats = {self.host_of(it) for it in nodes if it["role"] == "etcd" and it["spare"]}
        unused = seats.intersection(self.hosts.servers) - used
        if self.hosts.keeps_zones:
            used -= {zone[0] for zone in self.hosts.zones() if len(zone) == 1}
        used.intersection_update(self.hosts.servers)
        if unused and used and (host := self.take_disk(cuts_power=False, among=used)):
            self.hosts.servers.remove(host)
            self.hosts.lost.append(host)
            self.note("lost", host=host)

    def old_disk(self):
        self.empty_disk(is_old=True)

    def power_cut_and_disk(self):
        self.empty_disk(is_old=self.random.random() < 0.6, cuts_power=True)

    def damaged_disk(self):
        if not (host := self.take_disk(cuts_power=self.random.random() < 0.3)):
            return
        files = [it for it in Path(f"disk-{host}").rglob("*") if it.is_file() and it.stat().st_size]
        for path in self.some(files):
            with path.open("r+b") as file:
                file.seek(self.random.randrange(len(file.read(1 << 23).rstrip(b"\0")) or 1))
                if garbage := self.random.choice([b"", self.random.randbytes(2), bytes(4096)]):
                    file.write(garbage)
                else:
                    file.truncate()

    # Links.

    def any_host(self):
        return self.random.choice(self.hosts.hosts)

    def cut_host(self):
        self.hosts.cut([self.leading_host()], self.hosts.hosts)

    def cut_machine(self):
        machine = self.random.choice([*self.hosts.machines, "op"])
        self.hosts.cut([machine], self.some(self.hosts.servers))

    def cut_links(self):
        self.hosts.cut([self.leading_host()], self.some(self.hosts.hosts))

    def cut_node(self):
        node = self.node(self.random.choice(["replica", "coordinator"]))
        port = node["address"].rpartition(":")[2]
        self.hosts.drop(self.some(self.hosts.hosts), [self.host_of(node)], f"tcp dport {port}")

    def one_way_in(self):
        self.hosts.drop(self.some(self.hosts.hosts), [self.any_host()])

    def one_way_out(self):
        self.hosts.drop([self.any_host()], self.some(self.hosts.hosts))

    def split(self):
        side = [self.leading_host(), self.random.choice(self.hosts.machines)]
        self.hosts.cut(side, [it for it in self.hosts.hosts if it not in side])

    def lossy(self):
        self.hosts.drop(self.hosts.hosts, [self.any_host()], "numgen random mod 100 < 15")

    def slow_link(self):
        host, rate = self.any_host(), self.random.choice([2, 10])
        sh(f"tc qdisc replace dev p{host} root tbf rate {rate}mbit burst 32k latency 300ms")
        return partial(try_sh, f"tc qdisc del dev p{host} root")

    def resets(self):
        host = self.any_host()
        sh(
            f"ip netns exec {host} nft 'add rule ip f in ip saddr != {self.hosts.ip[host]} "
            "ip protocol tcp numgen random mod 100 < 3 reject with tcp reset'"
        )
