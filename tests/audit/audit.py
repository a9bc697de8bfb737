"""One run: clients under faults, then the judge. `run` starts it in namespaces of its own."""

import argparse
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import doctor
import faults
import judge
import marks
from history import History, load
from rig import CLIENTS, Broken, Fleet, Job
from steering import AUTO_MODES, MODES, Steering

import paceline


class Run:
    def __init__(self, options):
        self.options, self.out = options, options.out
        self.record = marks.Recorder(self.out / "records" / "0.jsonl")
        self.random = random.Random(f"{options.seed} {options.config}")
        self.job = Job(self.out / "job")
        self.durable = "memory" not in options.config
        access = self.out / "credentials"
        self.fleet = Fleet(self.out, access, options.config, self.record)
        self.is_auto = "auto" in options.config
        modes = AUTO_MODES if self.is_auto else MODES
        self.steering = Steering(
            self.job, self.out, self.record, options.seed, checkpoint_every=4, modes=modes
        )

    def start(self):
        settings = [word for setting in self.options.set for word in ("--set", setting)]
        shape = ["--shards", 3, "--spares", 1, "--durability", "disk" if self.durable else "memory"]
        shape += ["--min-workers", marks.LANES, "--mode", "auto" if self.is_auto else 3]
        if self.is_auto:
            self.record("mode", began=time.time(), to="auto", boundary=0)
        self.job.run("up", *shape, "--stuck-timeout", 2, "--set", "replace_timeout=3600", *settings)
        if "tls" in self.options.config:
            for verb in ("down", "certs", "up"):
                self.job.run(verb)
        self.job.run("credentials", self.fleet.job)
        for lane in range(marks.LANES):
            time.sleep(1 if lane == marks.LANES - 1 else 0)  # The others must wait for the last.
            self.fleet.start(lane)
        self.fleet.await_progress()
        for lane in range(marks.LANES, len(CLIENTS)):
            self.fleet.start(lane)

    def deal(self):
        if self.options.episodes:
            yield from self.options.episodes
            return
        deck = faults.SHARED + faults.ALONE + faults.WORKER_FAULTS + ["kill", "partition"] * 2
        deadline = time.monotonic() + self.options.seconds
        while True:
            for name in self.random.sample(deck, len(deck)):
                if time.monotonic() > deadline:
                    return
                yield name

    def play(self, pool):
        server, worker = (
            faults.Episodes(
                self.job, self.fleet, self.record, random.Random(self.random.random()), self.durable
            )
            for _ in range(2)
        )
        for episode in self.deal():
            name, _, harm = episode.partition("+")
            if name in faults.SHARED and not harm:
                harm = self.random.choice(faults.WORKER_FAULTS)
            if name in faults.WORKER_FAULTS:
                harm = name
            lane = self.random.randrange(marks.LANES)
            self.record("episode", name=name, beside=harm, lane=lane)
            beside = pool.submit(getattr(worker, harm), lane) if harm else None
            if name != harm:
                getattr(server, name)()
            self.job.heal()
            if beside:
                beside.result()
            self.job.check_etcd()
            self.fleet.await_progress()

    def drive(self):
        self.start()
        with self.steering.chores(), ThreadPoolExecutor() as pool:
            self.play(pool)
        self.steering.train_in_lockstep_at_another_rate()
        self.fleet.stop(*range(len(CLIENTS)))
        self.steering.read_final()
        if not self.durable:
            self.lose_memory()
        self.job.run("down")
        self.steering.restore()

    def salvage(self):
        """After a failure, notes the job's state, and tries to get enough for the judge."""
        with suppress(Broken, paceline.Unavailable):
            (self.out / "status.txt").write_text(self.job.run("status") + self.job.run("events"))
            for process in self.fleet.processes.values():
                process.kill()
            self.job.run("up", "--timeout", 20)
            time.sleep(2)  # For the last steps to settle.
            self.steering.read_final()

    def lose_memory(self):
        """A job in memory that loses every process must not go on from older data."""
        faults.kill(*self.job.nodes())
        with suppress(Broken):
            self.job.run("up", "--timeout", 3)
        self.steering.observe()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--config", required=True, help="see run; A+B mixes two")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=240, help="deal episodes for this long")
    parser.add_argument("--episodes", nargs="+", help="play these instead: kill, down+worker_kill")
    parser.add_argument("--set", action="append", default=[], help="a setting of the job")
    parser.add_argument("--doctor", action="store_true", help="then show that the judge can fail")
    options = parser.parse_args()
    if os.getppid() != 1:
        sys.exit("This kills processes and changes the firewall. Start it with tests/audit/run.")

    run = Run(options)
    try:
        run.drive()
    except Broken as error:
        run.record("broken", text=str(error))
        run.salvage()
    passed = judge.report(History(load(options.out)), f"{options.config}, seed {options.seed}")
    sys.exit(not passed or (options.doctor and not doctor.report(load(options.out))))


if __name__ == "__main__":
    main()
