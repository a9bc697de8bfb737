"""P7 (C14, C15) and O6, on real etcd: seeded sequences of old, empty, damaged and late disks, cuts,
crashes of etcd and `go-on`. One disk that holds every acknowledged step is always left alone. So a
read must give that count or wait, and the job must be whole again once all machines are back. Only
`go-on` may lose steps, and those must then stay lost.

The default is a short fixed part. For a search, from the top of the checkout:

    PYTHONPATH=tests/bugs/support .venv/bin/python THIS_FILE --seed 7 --episodes 40
"""

import argparse
import random
import time
from pathlib import Path

from counting import look, push
from rig import Rig, sh
from verdict import conclude


class Broken(Exception):
    pass


class Story:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.rig = Rig(servers=3, machines=1, init="--shards 1", disk="2g")
        self.hosts = self.rig.servers
        self.copies = {host: [] for host in self.hosts}
        self.off = set()
        self.count = 0

    def require(self, holds, what):
        if not holds:
            status = self.rig.status()
            states = [(node["name"], node["state"]) for node in status.get("nodes", [])]
            raise Broken(f"{what}. The job waits for {status.get('waiting_for')!r}: {states}")

    def train(self):
        steps = self.random.randint(1, 5)
        self.require(push(steps, 90), "no step is acknowledged")
        self.count += steps

    def expect_count(self, may_wait):
        seen = look(2 if may_wait else 60)
        holds = seen == [self.count] or (may_wait and seen is None)
        self.require(holds, f"{self.count} steps were acknowledged, and a read gives {seen}")

    def etcd_of(self, host):
        return next(node for node in self.rig.nodes[host] if node.startswith("etcd"))

    def switch_off(self, *hosts):
        hosts = set(hosts) - self.off
        self.rig.signal("KILL", *hosts)
        for host in hosts:
            self.rig.procs[host].wait()
            self.rig.until(lambda host=host: not sh(f"ip netns pids {host}"), 60)
        self.off |= hosts

    def switch_on(self, *hosts):
        for host in self.off.intersection(hosts):
            self.rig.again(host)
        self.off -= set(hosts)

    def copy_disk(self, host):
        copy = f"copy-{host}-{time.monotonic_ns()}"
        self.rig.signal("STOP", host, *self.rig.nodes[host])
        sh(f"cp -a --sparse=always disk-{host} {copy} || [ -d {copy} ]")  # Files may vanish.
        self.rig.signal("CONT", host, *self.rig.nodes[host])
        self.copies[host].append(copy)

    def spoil(self, host):
        self.switch_off(host)
        how = self.random.choice(["old", "old", "empty", "no etcd", "bad etcd"])
        print(f"  {host} gets a disk that is: {how}")
        copy = self.random.choice(self.copies[host])
        if how in ("old", "empty"):
            sh(f"rm -rf disk-{host}/*")
        if how == "old":
            sh(f"cp -a {copy}/. disk-{host}/")
        if how == "no etcd":
            sh(f"rm -rf disk-{host}/etcd*")
        noise = random.Random(self.random.random())
        for file in Path(f"disk-{host}").glob("etcd*/**/*") if how == "bad etcd" else []:
            if file.is_file() and noise.random() < 0.7:
                with file.open("r+b") as damaged:
                    damaged.seek(noise.randrange(len(damaged.read(1 << 20).rstrip(b"\0")) + 1))
                    damaged.write(noise.randbytes(noise.choice([1, 512])))

    def remove(self, host):
        if self.random.random() < 0.6:
            self.switch_off(host)
        else:
            self.rig.cut([host], self.rig.hosts)

    def lose_disks(self, go_on=False):
        """One machine misses some steps, one that has them is late, and the third is spoilt."""
        away, good, spoilt = self.random.sample(self.hosts, 3)
        print(f"  {away} is away, and {good} is late")
        self.remove(away)
        self.train()
        self.remove(good)
        self.spoil(spoilt)
        if not go_on and self.random.random() < 0.4:
            self.spoil(away)
        self.rig.heal()
        self.rig.cut([good], self.rig.hosts)
        self.switch_on(away, spoilt)
        time.sleep(self.random.uniform(0, 4))
        self.expect_count(may_wait=True)
        if go_on:
            answer = self.rig.cli("go-on", "--without", self.rig.ip[good], "--timeout", 90)
            self.require("version" in answer or "running" in answer["error"], f"go-on: {answer}")
            seen = look(60)
            self.require(seen and self.settled <= seen[0] <= self.count, f"go-on left {seen}")
            self.count = seen[0]
            self.train()

    def go_on(self):
        self.lose_disks(go_on=True)

    def power_cut(self):
        self.switch_off(*self.hosts)
        for host in self.random.sample(self.hosts, 3):
            self.switch_on(host)
            time.sleep(self.random.uniform(0, 1))

    def crash_etcd(self):
        for host in self.random.sample(self.hosts, self.random.randint(1, 3)):
            self.rig.signal("KILL", self.etcd_of(host))
        self.train()

    def crash_etcd_with_one_dead(self):
        dead, other = self.random.sample(self.hosts, 2)
        self.switch_off(dead)
        self.train()
        self.rig.signal("KILL", self.etcd_of(other))
        self.train()

    def restart_with_a_link_cut(self):
        first, second, third = self.random.sample(self.hosts, 3)
        self.rig.cut([first], [second])
        self.train()
        self.switch_off(third)
        self.switch_on(third)
        self.train()

    def restart_while_restarting(self):
        """Hosts die in the midst of joining and founding."""
        for _ in range(5):
            hosts = self.random.sample(self.hosts, self.random.randint(1, 3))
            self.switch_off(*hosts)
            self.switch_on(*hosts)
            time.sleep(self.random.uniform(0, 1.2))

    def heal(self):
        self.rig.heal()
        self.switch_on(*self.hosts)
        self.require(self.rig.until(self.rig.well, 120), "the job is not whole again")
        self.expect_count(may_wait=False)
        self.settled = self.count
        self.train()
        self.require(self.rig.until(self.rig.well, 120), "the job does not stay whole")

    def run(self, episodes):
        faults = [self.lose_disks] * 4 + [self.go_on] * 2
        faults += [self.power_cut, self.crash_etcd, self.crash_etcd_with_one_dead]
        faults += [self.restart_with_a_link_cut, self.restart_while_restarting]
        self.train()
        self.heal()
        for episode in range(episodes):
            for host in self.hosts:
                if episode == 0 or self.random.random() < 0.3:
                    self.copy_disk(host)
            fault = self.random.choice(faults)
            print(f"{episode} at {time.strftime('%T')}: {fault.__name__}")
            self.heal()
            fault()
            self.heal()


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--episodes", type=int, default=3)
    parser.add_argument("--control", action="store_true", help="no faults")
    options = parser.parse_args()
    try:
        Story(options.seed).run(0 if options.control else options.episodes)
    except Broken as broken:
        print(sh("grep -ah . s?.log | sort | tail -n 150"))
        print(f"seed {options.seed}: {broken}")
        return True
    return False


conclude(main)
