"""One machine's part in a run against a job on several machines. See docs/testing.md."""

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
