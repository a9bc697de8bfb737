"""A Python worker or reader that records all that it sends and gets back, until SIGTERM."""

import functools
import itertools
import random
import signal
import sys
import time
from contextlib import nullcontext

import marks
import numpy as np

import paceline


class Client:
    def __init__(self, job, path, style, lane, life, config):
        self.job, self.style, self.lane, self.life = job, style, int(lane), int(life)
        self.host_group = f"host{self.lane // 2 % 2}" if "hosts" in config else ""
        self.bf16 = "bf16" in config
        self.rows = marks.LARGE_ROWS if "large" in config else marks.ROWS
        self.record = marks.Recorder(path)
        self.random = random.Random(self.life)
        self.ids = itertools.count(self.life << 20)
        # The job grants previews only if most workers ask for them.
        self.reuses = self.lane % 2 == 1 and "previews" not in config
        self.previews, self.clipped = "previews" in config, "clipped" in config
        self.share = 0.95 if self.previews else 0.6
        self.clip_norm = marks.CLIP_NORM if self.clipped else None
        self.pending = {}
        self.passes_done = 0
        self.stopping = False
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "stopping", True))
        # Stuck, but still heartbeating.
        signal.signal(signal.SIGUSR1, lambda *_: time.sleep(4))

    def patiently(self, call, *args, **options):
        while True:
            began = time.time()
            try:
                return call(*args, **options, timeout=marks.TIMEOUT)
            except paceline.Unavailable as error:
                self.record("timeout", began=began, call=call.__name__, text=str(error))
                self.poll()

    def poll(self):
        for step, ticket in list(self.pending.items()):
            if (state := ticket.state) != "pending":
                self.record(state, step=step)
                del self.pending[step]

    def read(self, reader, queries, **options):
        began = time.time()
        read = self.patiently(reader.read, queries, **options)
        rows = marks.counters(read)
        self.record(
            "read",
            began=began,
            clock=read.clock,
            bound=read.bound,
            min_clock=read.min_clock,
            version=read.version,
            asked=options.get("preview", False),
            preview={table: rows.pop(table) for table in marks.LEARNED if read.previewed},
            rows=rows,
        )

    def read_whole(self, read, began, version):
        """Of a snapshot or a follower, which must hold all that was acknowledged at `began`."""
        rows = marks.counters(read)
        self.record("read", began=began, min_clock=0, version=version, rows=rows, whole=True)

    def snapshot(self):
        observer = paceline.observe(self.job)
        while not self.stopping:
            began = time.time()
            with self.patiently(observer.snapshot) as snapshot:
                try:
                    for _ in range(3):
                        read = self.patiently(snapshot.read, marks.QUERIES)
                        self.read_whole(read, began, snapshot.version)
                        time.sleep(self.random.uniform(0, 0.6))
                except paceline.SnapshotLost:
                    self.record("snapshot_lost")

    def newest(self, follower):
        """A model, and the time at which it was fresh. A second wait would ask for a later one."""
        began = time.time()
        if self.random.random() < 0.3:
            try:
                return follower.wait(marks.TIMEOUT), began
            except paceline.Unavailable as error:
                self.record("timeout", began=began, call="wait", text=str(error))
        began = time.time() - follower.staleness
        return follower.latest(), began

    def follow(self):
        with paceline.follow(self.job) as follower:
            while not self.stopping:
                model, began = self.newest(follower)
                time.sleep(0.1)  # A model must not change while it is held.
                self.read_whole(model.read(marks.QUERIES), began, model.version)

    def observe(self):
        observer = paceline.observe(self.job)
        while not self.stopping:
            self.read(observer, marks.QUERIES)
            time.sleep(0.03)

    def work(self):
        name = f"w{self.lane}"
        worker = self.patiently(paceline.connect, self.job, name, host_group=self.host_group)
        self.worker = worker
        self.record("joined", cursor=(worker.cursor or b"").decode())
        descent = {"optimizer": paceline.SGD(lr=1), "age_aware": False}
        counting = {} if self.clipped else descent
        dim = marks.SPREAD * marks.WIDTH
        declare = functools.partial(self.patiently, bf16=self.bf16)
        self.added = declare(worker.sparse, "added", dim)
        self.descended = declare(worker.sparse, "descended", dim, **counting)
        self.dense = declare(worker.dense, "dense", marks.DENSE_ROWS * dim)
        self.tower = declare(worker.dense, "tower", marks.DENSE_ROWS * dim, **counting)
        self.admitted = declare(worker.sparse, "admitted", 1, min_count=marks.MIN_COUNT)
        self.steps = declare(worker.sparse, "steps", 1)
        self.rated = declare(worker.sparse, "rated", 1, **descent)
        self.fleeting = declare(worker.sparse, "fleeting", 1, expire_after=marks.EXPIRE_AFTER)
        adam = {"optimizer": paceline.Adam(), "average": marks.AVERAGE}
        self.adapted = declare(worker.sparse, "adapted", marks.LANES, **adam)
        shape = marks.BLOCKS * marks.LANES, marks.LANES
        shampoo = {"optimizer": paceline.Shampoo(block=marks.LANES), "shape": shape}
        self.curved = declare(worker.dense, "curved", shape[0] * shape[1], **shampoo)
        self.queries = {**marks.QUERIES, "added": self.rows}
        for step, stream, items in self.loop():
            self.take_step(step, stream, items)
            if self.stopping:
                break
            if self.random.random() < 0.01:
                self.rest()
        self.drain()
        self.patiently(worker.close)
        self.record("left", cursor=(worker.cursor or b"").decode())

    def rest(self):
        """For long enough to be parked, with or without saying so."""
        self.drain()
        self.record("rest")
        with self.worker.paused() if self.random.random() < 0.5 else nullcontext():
            time.sleep(self.random.uniform(0, 1))

    def loop(self):
        return getattr(self, f"loop_{self.style}")()

    def loop_begin(self):
        while True:
            yield self.patiently(self.worker.begin), "", []

    def loop_steps(self):
        for step in self.worker.steps():
            yield step, "", []

    def loop_batches(self):
        first = int(self.worker.cursor.split()[1]) if self.worker.cursor else 0
        for step, batch in self.worker.steps(itertools.count(first)):
            yield step, f"batches{self.lane}", [batch]

    def loop_pass(self):
        for number in itertools.count(self.passes_done):
            epoch = paceline.Pass(f"pass{number}", marks.PASS_ITEMS, batch=2, fingerprint="marks")
            for step, parts in self.worker.steps(epoch, micro_batches=3):
                yield step, epoch.name, parts
            if self.worker.stopped:
                return
            self.record("pass_done", stream=epoch.name)
            self.passes_done += 1

    def take_step(self, step, stream, parts):
        self.record("begin", clock=step.clock, bound=step.bound)
        self.poll()
        way = "cached" if self.reuses else "preview"
        self.read(step, self.queries, **{way: self.random.random() < self.share})
        if self.previews and self.random.random() < 0.15:  # No preview may show in this one.
            self.read(step, self.queries, cached=self.lane % 2 == 1)
        if self.reuses and self.random.random() < 0.3:
            self.worker.prefetch(self.queries)
        items = []
        for part in parts:
            items += np.atleast_1d(part).tolist()
            time.sleep(0.002)
        time.sleep(self.random.uniform(0, 0.06 if self.lane == 0 else 0.02))
        self.push(step, stream, items)
        self.poll()
        if self.random.random() < 0.1:
            self.drain()

    def push(self, step, stream, items):
        largest = marks.SMALL_TOKEN if self.bf16 or self.previews else 1000
        sign = 1 if self.clipped else -1
        step_id, token = next(self.ids), self.random.randint(-largest, largest)
        row = np.zeros(marks.SPREAD * marks.WIDTH, np.float32)
        place = step_id % marks.SPREAD * marks.WIDTH + 2 * self.lane
        row[place : place + 2] = 1, token
        rows = np.tile(row, (len(self.rows), 1))
        cells = marks.cells([step_id])[0]
        gradient = token * np.eye(marks.LANES)[self.lane]
        block = np.outer(gradient, np.eye(marks.LANES)[step_id % marks.LANES]).ravel()
        updates = {
            self.curved: np.tile(block, marks.BLOCKS),
            self.added: (self.rows, rows),
            self.descended: (marks.ROWS, sign * rows[: len(marks.ROWS)]),
            self.dense: np.tile(row, marks.DENSE_ROWS),
            self.tower: np.tile(sign * row, marks.DENSE_ROWS),
            self.admitted: (marks.cells([step.clock])[0], np.ones(marks.CELLS)),
            self.steps: (cells, np.ones(marks.CELLS)),
            self.rated: (cells, -np.ones(marks.CELLS)),
            self.fleeting: (cells, np.ones(marks.CELLS)),
            self.adapted: (marks.ROWS, np.tile(gradient, (len(marks.ROWS), 1))),
        }
        if self.random.random() < 0.02:
            try:
                step.push({**updates, self.steps: ([0], [np.nan])})
                raise AssertionError("a NaN was accepted")
            except ValueError:
                pass  # If any of it is applied, the marks show this step twice.
        cursor = f"{step_id} {max(items, default=0) + 1}"
        fields = {"token": token, "cursor": cursor, "stream": stream, "items": items}
        self.record("push", step=step_id, clipped=self.clipped, **fields)
        self.pending[step_id] = step.push(
            updates, examples=len(items) or None, cursor=cursor.encode(), clip_norm=self.clip_norm
        )
        # A push must have finished with its arguments.
        rows.fill(7)
        updates[self.dense].fill(7)

    def drain(self):
        while self.pending:
            step, ticket = next(iter(self.pending.items()))
            try:
                self.patiently(ticket.wait)
                self.record("saved", step=step)
            except paceline.StepDropped:
                self.record("dropped", step=step)
            self.pending.pop(step, None)

    def run(self):
        try:
            self.work() if self.lane < marks.LANES else getattr(self, self.style)()
        except paceline.Replaced:
            self.record("replaced")


if __name__ == "__main__":
    Client(*sys.argv[1:]).run()
