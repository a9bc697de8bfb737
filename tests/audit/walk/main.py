"""Workers walk at random through the legal calls, while hosts fail. Then their record is judged.

A seed fixes the kinds of fault, and not the clients' choices or the timing.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import judge
import record
from faults import AFTERSHOCKS, KINDS, Faults, Hosts
from record import WORKERS
from resharding import Resharder

READERS = ["observer0", "observer1", "follower0", "gated0"]
MODES = ["lockstep", "lockstep", "async", "1", "3", "8", "auto", "auto:1-4"]


class Run:
    def __init__(self, options):
        self.options, self.random = options, random.Random(options.seed)
        self.hosts = Hosts(options)
        os.mkdir("rec")
        Path("options.json").write_text(json.dumps(vars(options), default=str))
        self.note, self.events = record.Writer("faults0"), set()
        self.roles = ["worker"] * WORKERS + ["crowd"] * (3 if options.crowd else 0)
        self.workers = [f"{role}{lane}" for lane, role in enumerate(self.roles)]
        self.faults = Faults(self.hosts, self.random, self.note, self.workers, READERS)

    def start_client(self, host, role, number=0):
        program = Path(__file__).with_name("client.py")
        return self.hosts.spawn(host, f"{role}{number}", sys.executable, program, role, number)

    def start(self):
        if self.options.set:
            self.hosts.cli("set", *self.options.set)
        self.start_client("m0", "declare").wait()
        for lane, role in enumerate(self.roles):
            self.start_client(self.hosts.machines[lane % 3], role, lane)
        for host, role in ("m0", "observer"), ("m1", "follower"), ("m2", "gated"):
            self.start_client(host, role)
        self.start_client("m2", "observer", 1)
        self.start_client("op", "operator")
        time.sleep(2)
        self.faults.status = self.hosts.status()
        if self.options.stutter:
            threading.Thread(target=self.faults.stutter, daemon=True).start()
        for host in self.hosts.servers:
            self.hosts.copy_disk(host)
        self.resharder = Resharder(self.hosts, self.options.reshards, self.note)
        if self.options.reshards:
            self.resharder.start()

    def heal(self):
        self.hosts.heal()
        for name in [*self.workers, "operator0", *READERS, *self.hosts.servers]:
            if (code := self.hosts.procs[name].poll()) is not None:
                self.note("exit", who=name, rc=code)
                self.hosts.again(name)

    def note_events(self):
        found = self.hosts.cli("events", "--timeout", 2)
        for event in found if isinstance(found, list) else found.get("events", []):
            if (key := json.dumps(event)) not in self.events:
                self.events.add(key)
                self.note("event", e=event, offset=time.time() - time.monotonic())

    def strike(self, kinds, seconds):
        undos = []
        for kind in kinds:
            undos.append(self.faults.deal(kind))
            time.sleep(self.random.choice([0, 0.1, 0.6]))
        time.sleep(seconds)
        for undo in filter(None, undos):
            undo()
        self.heal()

    def play_episode(self):
        """False if the job does not resume."""
        draw, faults, options = self.random, self.faults, self.options
        kinds = draw.choices(options.faults, k=draw.choice([1, 1, 2, 3])) if options.faults else []
        faults.has_lost_disk, faults.is_alone = False, len(kinds) == 1
        self.strike(
            kinds, draw.choice([0.2, 0.7, 0.7, 1.5, 1.5, 3, 3] + [12] * (draw.random() < 0.4))
        )
        faults.is_well = False
        while kinds and draw.random() < options.aftershock:
            time.sleep(draw.uniform(0.2, 1.6))
            self.strike([draw.choice(AFTERSHOCKS)], draw.choice([0, 0.5, 1.5]))
        waits = faults.has_lost_disk or draw.random() < 0.6
        faults.is_well = self.hosts.until(self.hosts.well, 70 if waits else 0.1)
        if faults.is_well:
            if (status := self.hosts.status()).get("can_commit"):
                faults.status = status
            self.note_events()
            time.sleep(draw.uniform(0.5, 2.5) * options.calm)
        elif waits:
            self.note("stuck", status=self.hosts.status())
        return faults.is_well or not waits

    def stop(self, names):
        self.hosts.signal("TERM", *names)
        deadline = time.monotonic() + 40
        for name in names:
            try:
                self.hosts.procs[name].wait(max(deadline - time.monotonic(), 0.1))
            except subprocess.TimeoutExpired:
                self.note("hung", who=name, status=self.hosts.status().get("waiting_for"))
                self.hosts.procs[name].kill()

    def finish(self):
        self.heal()
        self.resharder.ends.set()
        if self.options.reshards:
            self.resharder.join(200)
        self.hosts.until(self.hosts.well, 60)
        time.sleep(2)
        self.stop(["operator0"])
        self.stop(self.workers + READERS)
        self.start_client("m0", "final").wait()
        self.note_events()
        shutil.copytree("rec", self.options.out)
        for log in Path().glob("*.log"):
            shutil.copy(log, self.options.out)
        self.hosts.off(*self.hosts.servers)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    option = parser.add_argument
    option("out", type=lambda path: Path(path).resolve(), help="a new folder for the record")
    option("--seed", type=int, default=1)
    option("--seconds", type=float, default=150)
    option("--faults", nargs="*", choices=KINDS, default=KINDS)
    option("--aftershock", type=float, default=0, help="the odds of a fault during recovery")
    option("--calm", type=float, default=1, help="scales the time between faults and commands")
    option("--ext4", action="store_true", help="a host that is cut loses its unsynced writes")
    option("--servers", type=int, default=3)
    option("--spare-hosts", type=int, default=0, help="give it with --set replace_timeout=8")
    option("--reshards", type=int, nargs="*", default=[], help="shard counts to move among")
    option("--old-rows", type=int, default=60_000, help="3 shards of these make a large table")
    option("--warm-rows", type=int, default=0, help="3000 of these outweigh the hot rows' budget")
    option("--crowd", type=int, default=0, help="more workers, with light steps. 66 make a crowd")
    option("--stutter", action="store_true", help="a primary is always late. Give it 8 shards")
    option("--init", default="--shards 3", help="options of `paceline init`")
    option("--set", nargs="*", default=[], help="settings of the job")
    option("--modes", nargs="+", default=MODES)
    option("--rollbacks", action="store_true")
    option("--clip", type=float, help="a clip_norm, which must be too high to take effect")
    option("--repeats", type=int, default=576, help="sizes dense tables. A multiple of the shards")
    option("--assigns", type=float, default=1, help="scales how often a worker assigns")
    option("--pace", type=float, default=0.03, help="a step's seconds")
    option("--without", nargs="*", default=[], help="features, as uses() names them")
    options = parser.parse_args()
    if os.getppid() != 1:
        sys.exit("This mounts disks and changes the firewall. Start it with tests/audit/walk/run.")
    if options.out.exists():
        sys.exit(f"{options.out} exists already.")

    run = Run(options)
    run.start()
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline and run.play_episode():
        pass
    run.finish()
    sys.exit(not judge.report(record.load(options.out)))


if __name__ == "__main__":
    main()
