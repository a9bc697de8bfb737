"""One machine's part in a run against a job on several machines.

Deploy a new job of three shards of three replicas, with `--mode 3`, and inject faults by any means.
Each machine needs `paceline`, this folder, and Python with the package and safetensors. Workers'
machines also need client.cc, built as `audit-client` on the PATH. Keep --out on storage that your
power cuts spare.

    # On every machine, and again after each fault. Start nodes once it has written a line:
    python witness.py --out ~/audit --name THIS_HOST ALL_HOSTS... &
    # Workers 0 to 7 and readers 8 to 11, each always on the same machine. Restart these likewise:
    python spread.py clients --job workers --out ~/audit/run1 --lanes 0 1 4 5 8 10 &
    python spread.py clients --job workers --out ~/audit/run1 --lanes 2 3 6 7 9 11 &
    # On the operator's machine: switches, evictions and checkpoints.
    python spread.py steer --job ads --out ~/audit/run1 &
    # After the faults, end steer and then the clients with SIGTERM. On the operator's machine:
    python spread.py finish --job ads --out ~/audit/run1
    # Copy each machine's ~/audit to one place, and judge them:
    python gather.py run1 operator host1 host2 ...

The witnesses ask each other the time on UDP port 7000. From that the judge aligns the clocks and
learns when a majority was away, so it needs no list of faults. `--config hosts+bf16+large+previews`
turns those on in the clients, and `observe` checks that a job in memory gives no old answer after a
power cut.

rollbacks.py runs under the same faults on a new job of its own, and trusts the clocks to 0.1 s. Its
parts end in the same order, and only workers may be restarted.

    python rollbacks.py work --job workers --out ~/audit/run2 --lane 1 &    # and so on, up to 9
    python rollbacks.py operate --job ads --out ~/audit/run2 &
    python rollbacks.py finish --job ads --out ~/audit/run2
    python rollbacks.py judge --out operator/run2 host1/run2 ...
"""

import argparse
import random
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

import faults
import marks
from rig import Broken, Fleet, Job, wait_until
from steering import Steering

HARMS = [name for name in faults.WORKER_FAULTS if name != "worker_evict"]  # That takes an operator.


class Part:
    def __init__(self, options):
        self.options, self.job = options, Job(options.job)
        self.record = marks.Recorder(options.out / "records" / "0.jsonl")
        seed = time.time()  # A part that is restarted should not repeat itself.
        self.random = random.Random(seed)
        self.steering = Steering(self.job, options.out, self.record, seed, checkpoint_every=15)
        self.ending = threading.Event()

    def until_stopped(self, shortest, longest):
        signal.signal(signal.SIGTERM, lambda *_: self.ending.set())
        while not self.ending.wait(self.random.uniform(shortest, longest)):
            yield

    def clients(self):
        """Runs some lanes until SIGTERM, and harms one of their workers every few seconds."""
        options = self.options
        fleet = Fleet(options.out, options.job, options.config, self.record)
        episodes = faults.Episodes(None, fleet, self.record, self.random, durable=None)
        for lane in options.lanes:
            if lane < marks.LANES:
                fleet.start(lane)
        fleet.await_progress()
        for lane in set(options.lanes) - set(fleet.workers()):
            fleet.start(lane)
        for _ in self.until_stopped(5, 15):
            harm, lane = self.random.choice(HARMS), self.random.choice(fleet.workers())
            self.record("episode", name=harm, lane=lane)
            getattr(episodes, harm)(lane)
            fleet.await_progress()
        fleet.stop(*options.lanes)

    def steer(self):
        """Changes modes and rates, evicts and takes checkpoints, until SIGTERM."""
        wait_until(lambda: self.job.status()["examples"], "the first step")
        with self.steering.chores():
            for _ in self.until_stopped(10, 30):
                lane = self.random.randrange(marks.LANES)
                self.record("episode", name="worker_evict", lane=lane)
                with suppress(Broken):  # It may be dead already.
                    self.job.run("evict", f"w{lane}", "--timeout", 3)

    def finish(self):
        """Reads the job once the clients have left, and restores its checkpoint on this machine."""
        self.steering.read_final()
        self.steering.restore()

    def observe(self):
        """Tries one more read, as of a job in memory after a power cut."""
        self.steering.observe()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["clients", "steer", "finish", "observe"])
    parser.add_argument("--job", type=Path, required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument(
        "--config", default="", help="for clients: hosts, bf16, large, previews, or A+B"
    )
    parser.add_argument("--lanes", type=int, nargs="+", help="workers 0 to 7, readers 8 to 11")
    options = parser.parse_args()
    if options.part == "clients" and min(options.lanes or [marks.LANES]) >= marks.LANES:
        parser.error("clients needs --lanes, with at least one worker")
    part = Part(options)
    try:
        getattr(part, options.part)()
    except Broken as error:
        part.record("broken", text=str(error))
        raise


if __name__ == "__main__":
    main()
