"""What an operator does during a run and after it, with a record of each answer."""

import json
import random
import shutil
import threading
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import marks
import numpy as np
from rig import PATIENCE, Broken, Job, command, wait_until
from safetensors.numpy import load_file

import paceline

MODES = {"lockstep": 0, "1": 1, "3": 3, "10": 10, "async": None}
AUTO_MODES = {"auto": "auto", "lockstep": 0}
RATES = {"1": 1, "2": 2, "4": 4}
Change = namedtuple("Change", "words choices")


def exported_fates(tensors, table):
    cells = tensors[f"{table}.keys"]
    steps, places = np.unique(cells // marks.CELLS, return_inverse=True)
    values = np.zeros((len(steps), marks.CELLS))
    np.add.at(values, (places, cells % marks.CELLS), tensors[f"{table}.values"][:, 0])
    return marks.fates(steps.tolist(), values)


def exported_tallies(tensors):
    return exported_fates(tensors, "tallies") if "tallies.keys" in tensors else []


def contents(tensors):
    """An export's bits, with the rows of each sparse table in the order of their keys."""
    orders = {
        name.removesuffix(".keys"): np.argsort(tensors[name])
        for name in tensors
        if name.endswith(".keys")
    }
    return {
        name: values[orders.get(name.partition(".")[0], ...)].tobytes()
        for name, values in tensors.items()
    }


def leave_rows(worker, numbers):
    """Each step has a round of its own."""
    for step, number in worker.steps(numbers, timeout=PATIENCE):
        with suppress(paceline.StepDropped):  # It comes again.
            rows = marks.cells([number])[0], np.ones(marks.CELLS)
            step.push({"trail": rows}).wait(timeout=PATIENCE)


class Steering:
    def __init__(self, job, out, record, seed, checkpoint_every, modes=MODES):
        self.changes = {
            "mode": Change(["mode"], modes),
            "rate": Change(["lr", "--table", "rated"], RATES),
        }
        self.job, self.out, self.record, self.seed = job, out, record, seed
        self.checkpoint_every = checkpoint_every
        self.last_checkpoint = out / "checkpoint"
        self.chain = []
        self.ending = threading.Event()

    @contextmanager
    def chores(self):
        """Runs them beside the caller's block, and ends with a checkpoint under load."""
        with ThreadPoolExecutor(4) as pool:
            chores = [
                pool.submit(self.keep_changing, "mode"),
                pool.submit(self.keep_changing, "rate"),
                pool.submit(self.take_checkpoints),
                pool.submit(self.watch_status),
            ]
            try:
                yield
            finally:
                self.ending.set()
            for chore in chores:
                chore.result()
        self.checkpoint()

    def keep_changing(self, kind):
        draw = random.Random(f"{self.seed} {kind}")
        while not self.ending.wait(draw.uniform(0.1, 2)):
            choice = draw.choice(list(self.changes[kind].choices))
            while not self.ending.is_set():
                with suppress(Broken):
                    self.change(kind, choice, timeout=3)
                    break

    def change(self, kind, choice, timeout):
        """Returns the first clock that the change holds for."""
        words, choices = self.changes[kind]
        change = {"began": time.time(), "to": choices[choice]}
        self.record(kind, **change)
        answer = self.job.run(*words, choice, "--timeout", timeout, "--json")
        self.record(kind, **change, **answer)
        return answer["boundary"]

    def train_in_lockstep_at_another_rate(self):
        """The drawn changes may all fall into stalls, and the doctor forges steps of this kind."""
        last = max(self.change("mode", "lockstep", PATIENCE), self.change("rate", "2", PATIENCE))
        wait_until(lambda: self.job.status()["min_clock"] > last + 5, "five clocks of lockstep")

    def watch_status(self):
        while not self.ending.wait(1):
            with suppress(Broken):
                status = self.job.status()
                if status["can_commit"]:
                    nodes = [
                        {key: node[key] for key in ("address", "role", "shard", "state", "leader")}
                        for node in status["nodes"]
                    ]
                    self.record("status", min_clock=status["min_clock"], nodes=nodes)

    def take_checkpoints(self):
        while True:
            try:
                self.checkpoint()
            except Broken:
                pass  # A fault may stop it.
            except json.JSONDecodeError as error:
                self.record("broken", text=f"checkpoint --json printed {error.doc!r}")
            if self.ending.wait(self.checkpoint_every):
                return

    def checkpoint(self):
        began = time.time()
        path = self.out / f"checkpoint-{began}"
        version = self.job.run("checkpoint", path, "--timeout", 20, "--json")["version"]
        try:
            tensors = self.export("--from", path)
            averages = self.export("--from", path, "--averaged")
            merged = self.export("--from", self.add_increment(path))
        except Broken as error:
            self.record("broken", text=str(error))
            return
        self.record(
            "checkpoint",
            began=began,
            version=version,
            rows=marks.counters({name.removesuffix(".values"): tensors[name] for name in tensors}),
            increments_agree=contents(merged) == contents(tensors),
            fates=exported_fates(tensors, "steps"),
            tallies=exported_tallies(tensors),
            admitted=exported_fates(tensors, "admitted"),
            fleeting=exported_fates(tensors, "fleeting"),
            adapted=np.unique(tensors["adapted.values"], axis=0).tolist(),
            curved=marks.distinct_blocks(tensors["curved"]),
            averaged=np.unique(averages["adapted.values"], axis=0).tolist(),
        )
        shutil.rmtree(self.last_checkpoint, ignore_errors=True)
        path.rename(self.last_checkpoint)

    def add_increment(self, checkpoint):
        """To a chain of exports, which starts again at every sixth."""
        if len(self.chain) % 6 == 0:
            shutil.rmtree(self.out / "exports", ignore_errors=True)
            (self.out / "exports").mkdir()
            self.chain.clear()
        path = self.out / "exports" / f"{len(self.chain)}.safetensors"
        since = ["--since", self.chain[-1]] if self.chain else []
        command("export", path, "--from", checkpoint, *since)
        self.chain.append(path)
        return path

    def export(self, *source):
        path = self.out / "export"
        command("export", path, *source)
        tensors = load_file(path)
        path.unlink()
        return tensors

    def read_all(self, event, job):
        """An export says which steps left a trace, and an observer then reads them."""
        tensors = self.export("--job", job.folder)
        steps = [step for step, _ in exported_fates(tensors, "steps")]
        queries = dict.fromkeys(("steps", "rated", "fleeting"), marks.cells(steps))
        queries |= {**marks.QUERIES, "adapted": marks.ROWS, "curved": None}
        observer = paceline.observe(job.folder)
        read = observer.read(queries, timeout=PATIENCE)
        with observer.snapshot(timeout=PATIENCE) as snapshot:
            averages = snapshot.read({"adapted": marks.ROWS}, averaged=True, timeout=PATIENCE)
        status = job.status()
        self.record(
            event,
            rows=marks.counters(read),
            admitted=exported_fates(tensors, "admitted"),
            fates=marks.fates(steps, read["steps"]),
            tallies=exported_tallies(tensors),
            rated=marks.fates(steps, read["rated"]),
            fleeting=marks.fates(steps, read["fleeting"]),
            adapted=np.unique(read["adapted"], axis=0).tolist(),
            curved=marks.distinct_blocks(read["curved"]),
            averaged=np.unique(averages["adapted"], axis=0).tolist(),
            examples=status["examples"],
            min_workers=status["settings"]["min_workers"],
        )

    def read_final(self):
        self.read_all("final", self.job)

    def observe(self):
        """The job may refuse this read, but must not answer it from older data."""
        with suppress(paceline.Unavailable):
            began = time.time()
            read = paceline.observe(self.job.folder).read(marks.QUERIES, timeout=1)
            rows = marks.counters(read)
            self.record("read", began=began, version=read.version, min_clock=0, rows=rows)

    def restore(self):
        """Goes on from the last checkpoint that was taken under load, on fewer shards."""
        job = Job(self.out / "restored")
        job.run("up", "--shards", 2, "--replicas", 1)
        try:
            job.run("restore", self.last_checkpoint)
            self.read_all("restored", job)
            for lane in range(marks.LANES):
                with paceline.connect(job.folder, f"w{lane}", timeout=PATIENCE) as worker:
                    self.record("resumed", lane=lane, cursor=(worker.cursor or b"").decode())
            self.finish_pass(job)
            self.lag_behind_a_still_front(job)
        finally:
            job.run("down")

    def finish_pass(self, job):
        streams = [entry["name"] for entry in job.status()["passes"]]
        stream = max(streams, key=lambda name: int(name.removeprefix("pass")))
        with paceline.connect(job.folder, "finisher", timeout=PATIENCE) as worker:
            clocks, items = [], []
            epoch = paceline.Pass(stream, marks.PASS_ITEMS, batch=100, fingerprint="marks")
            for step, batch in worker.steps(epoch, timeout=PATIENCE):
                clocks.append(step.clock)
                items += batch.tolist()
                step.push().wait(timeout=PATIENCE)
        self.record("finished", stream=stream, clocks=clocks, items=items)

    def lag_behind_a_still_front(self, job):
        """In async, one worker runs ahead and leaves. Each step of the other leaves a new row."""
        job.run("mode", "async")
        with paceline.connect(job.folder, "laggard", timeout=PATIENCE) as laggard:
            laggard.sparse("trail", 1, expire_after=marks.EXPIRE_AFTER, timeout=PATIENCE)
            for step in laggard.steps(timeout=PATIENCE):
                with suppress(paceline.StepDropped):
                    step.push().wait(timeout=PATIENCE)
                if step.bound is None:
                    break
            with paceline.connect(job.folder, "front", timeout=PATIENCE) as front:
                leave_rows(front, [0] * 3 * marks.EXPIRE_AFTER)
            steps = range(1, 2 * marks.EXPIRE_AFTER + 1)
            leave_rows(laggard, steps)
        read = paceline.observe(job.folder).read({"trail": marks.cells(steps)}, timeout=PATIENCE)
        kept, rejoins = marks.fates(steps, read["trail"]), job.run("events").count("laggard rejoin")
        self.record("lagged", steps=len(steps), kept=kept, rejoins=rejoins)
