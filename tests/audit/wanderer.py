"""A worker that also makes any other legal call, inside its steps and between them."""

import sys
import time
from contextlib import suppress

import marks
import numpy as np
from client import Client

import paceline

MEETING_LANES = 5  # The others train on, and so leave behind those that wait.
MEETING_SECONDS = 1.5


class Wanderer(Client):
    met = 0  # Meetings are numbered by the time, so that a new process knows the next.

    def loop(self):
        self.tallies = self.patiently(self.worker.sparse, "tallies", 1)
        while True:
            with suppress(paceline.Stopped):
                yield from super().loop()
            self.wander()
            self.worker.clear_stop()
            self.record("stop_cleared")

    def take_step(self, step, stream, parts):
        self.record("begin", clock=step.clock, bound=step.bound)
        self.poll()
        for _ in range(self.random.choice([0, 1, 1, 1, 2])):
            self.wander()
            way = "cached" if self.reuses else "preview"
            self.read(step, self.queries, **{way: self.random.random() < self.share})
        items = []
        for part in parts:
            items += np.atleast_1d(part).tolist()
            self.wander()
        time.sleep(self.random.uniform(0, 0.06 if self.lane == 0 else 0.02))
        self.wander()
        if not stream and self.random.random() < 0.05:
            self.push_weightless(step)
        elif self.style != "begin" or self.random.random() < 0.95:  # Or it begins another.
            self.push(step, stream, items)
        self.wander()

    def push_weightless(self, step):
        step_id = next(self.ids)
        self.record("tally", step=step_id, clock=step.clock)
        updates = {self.tallies: (marks.cells([step_id])[0], np.ones(marks.CELLS))}
        ticket = step.push(updates, weightless=True)
        self.wander()
        with suppress(paceline.StepDropped):
            self.patiently(ticket.wait)
        self.record("tallied", step=step_id, state=ticket.state)

    def wander(self):
        chances = {
            self.meet: 0.4,
            self.pause: 0.005,
            self.stop: 0.001,
            self.prefetch: 0.1,
            self.poll: 0.5,
            self.drain: 0.03,
        }
        for call in self.random.sample(list(chances), len(chances)):
            if self.random.random() < chances[call]:
                with suppress(paceline.Unavailable):  # It gives up, and goes on.
                    call()

    def meet(self):
        number = int(time.time() / MEETING_SECONDS)
        if self.lane >= MEETING_LANES or number <= self.met:
            return
        if timeout := self.random.choice([0, marks.TIMEOUT, marks.TIMEOUT]):
            self.met = number
            self.record("pause")
        self.worker.barrier("meeting", number, timeout=timeout)

    def pause(self):
        self.record("pause")
        with self.worker.paused(timeout=marks.TIMEOUT):
            time.sleep(self.random.uniform(0, 0.5))
            self.random.choice([self.meet, self.prefetch, self.poll])()

    def stop(self):
        # Calls within one second are one stop.
        name, timeout = str(int(time.time())), self.random.choice([0, marks.TIMEOUT])
        with suppress(paceline.Unavailable):
            self.worker.stop_job(name, timeout)

    def prefetch(self):
        # The judge takes the reads of even lanes for a shard's own rows, unmended.
        if self.lane % 2 == 1:
            self.worker.prefetch(self.queries)


if __name__ == "__main__":
    Wanderer(*sys.argv[1:]).run()
