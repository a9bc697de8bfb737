"""A worker that walks at random through the legal calls. Each *phase* draws a loop and habits."""

import collections
import os
import random
import threading
import time
from contextlib import suppress
from pathlib import Path
from time import monotonic as now

import numpy as np
import options
from calls import (
    AUDITED,
    FILE_PASS,
    JOB,
    OPTIONS,
    Quit,
    chance,
    described,
    log,
    patiently,
    pause_if_hushed,
    publish,
    skewed_keys,
    stop,
    uses,
)
from judge_options import step_id
from record import FILES, ITEMS, WORKERS, token

import paceline
from paceline import RolledBack, StepDropped, Unavailable

COLUMNS = 2 * WORKERS
WINDOW = int(dict(setting.split("=") for setting in OPTIONS.set).get("window", 4))
EXAMPLES = 2048 if OPTIONS.warm_rows else 1  # Only a large step can tell warm rows from hot ones.
ADDITIVE = ("audit", "marks", "hot", "bits", "sized", "packed")


def declare():
    os.mkdir("files")
    publish(FILE_PASS, 1)
    for number, items in enumerate(np.array_split(np.arange(ITEMS), FILES)):
        np.savetxt(path := f"files/{number}.txt", items, "%d")
        os.utime(path, (1e9, 1e9))
    exact = {"optimizer": paceline.SGD(lr=1.0), "age_aware": False}
    with paceline.connect(JOB, "setup") as worker:
        for name, dim in ("audit", COLUMNS), ("hot", COLUMNS), ("bits", 1), ("reg", 1):
            worker.sparse(name, dim)
        worker.sparse("crowd", 1)
        worker.sparse("emb", COLUMNS, **exact)
        worker.sparse("rated", 1, **exact)
        worker.dense("marks", OPTIONS.repeats * COLUMNS)
        worker.dense("tower", OPTIONS.repeats * COLUMNS, **exact)
        worker.dense("dial", OPTIONS.repeats, **exact)  # Steps push zeros, so previews have it.
        options.declare(worker)
    log("declared", old_rows=OPTIONS.old_rows, warm_rows=OPTIONS.warm_rows)


class Tickets:
    """Records each step's fate soon after it is known."""

    def __init__(self):
        self.pending, self.lock = collections.deque(), threading.Lock()
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        while True:
            self.settle()
            time.sleep(0.01)

    def settle(self):
        with self.lock:
            while self.pending and (state := self.pending[0][1].state) != "pending":
                log("fate", seq=self.pending.popleft()[0], state=state)
            return len(self.pending)

    def add(self, seq, ticket):
        with self.lock:
            self.pending.append((seq, ticket))
        if (count := self.settle()) > WINDOW:
            log("window", n=count)

    def forget(self):
        with self.lock:
            self.pending.clear()


class Habits:
    """Of one phase. A plain one makes no detours, since those would keep previews off."""

    def __init__(self):
        all_preview = int(now() / 15) % 2 == 0  # Previews are granted only while most workers ask.
        all_preview |= not uses("exact_reads")
        self.is_plain = uses("plain", 0.35)
        styles = ["preview"] if all_preview else ["plain", "cached", "cached", "preview"]
        self.style = random.choice(styles)
        self.prefetch = random.choice(
            [None, "rows"] if all_preview else [None, None, "all", "rows"]
        )
        self.waits = not all_preview and chance(0.15)
        self.pace = OPTIONS.pace * (3 if chance(0.08) else 1)
        self.bits = random.choice([32, 16, 8, 4, 2, *["auto"] * 3]) if uses("rounding") else 32

    def strays(self, feature, odds):
        return not self.is_plain and uses(feature, odds)

    def queries(self):
        every = {"audit": AUDITED, "marks": None, "tower": None, "dial": None}
        every |= {"hot": skewed_keys(), "emb": skewed_keys()}
        chosen = {name: keys for name, keys in every.items() if not self.strays("fewer", 0.3)}
        chosen |= {} if self.strays("fewer", 0.5) else options.CONSTRAINED
        return chosen or {"audit": AUDITED}


class Worker:
    def __init__(self, lane):
        self.lane, self.tickets = lane, Tickets()
        earlier = log.path.read_text()
        self.seq, self.assigned = earlier.count('{"k":"push"'), earlier.count('{"k":"assign0"')
        self.barrier_number = self.epoch = self.epoch_era = 0

    def run(self):
        while not stop.is_set():
            self.connect()
            with suppress(Quit):
                while not stop.is_set() and not uses("reconnect", 0.12):
                    self.phase()
            log("unname")
            if not stop.is_set() and uses("replace", 0.5):
                self.replaced = self.worker  # It stays connected until its successor joins.
                continue
            for _ in range(2):  # Both errors may be due.
                with suppress(StepDropped, RolledBack):
                    patiently("close", self.worker.close)
                    break
            log("closed", pending=self.tickets.settle())
            self.tickets.forget()

    def connect(self):
        group, began = random.choice(["g", "g", "g", "", "off"]), now()
        self.worker = patiently(
            "connect",
            lambda _: paceline.connect(JOB, f"w{self.lane}", host_group=group, timeout=20),
        )
        era = None
        while era != self.worker.rolled_back_at:
            era, cursor = self.worker.rolled_back_at, self.cursor()
        log("join", cursor=int(cursor or -1), era=era, seq=self.seq, t0=began)
        self.is_at_barriers = self.has_polled = False
        if self.tickets.settle():  # Of the connection that this one has replaced.
            time.sleep(0.3)
            self.tickets.settle()
            self.tickets.forget()

    def cursor(self):
        return patiently("cursor", lambda _: self.worker.cursor)

    # Loops.

    def phase(self):
        worker, habits = self.worker, Habits()
        self.habits, self.upcoming = habits, habits.queries()
        if worker.stopped:
            worker.clear_stop()
        for name in (*options.ROUNDED, *ADDITIVE):
            table = patiently("table", lambda limit, name=name: worker.table(name, timeout=limit))
            worker.set_bits(table, "auto" if name in ADDITIVE else habits.bits)
        if habits.is_plain and self.is_at_barriers:
            log("unname")
            worker.leave_barrier()
            self.is_at_barriers = False
        loop = random.choice([it for it in ("begin", "steps", "list", "pass", "pass") if uses(it)])
        terms = {"timeout": 0.01 if uses("short", 0.3) else 2, "catch_up": chance(0.8)}
        getattr(self, f"loop_by_{loop}")(random.randint(5, 80), terms)

    def loop_by_begin(self, count, _terms):
        with suppress(paceline.Stopped):
            for _ in range(count // 2):
                if not stop.is_set():
                    self.train(patiently("begin", self.worker.begin))
                    self.detour(in_step=False)

    def loop_by_steps(self, count, terms):
        for step in self.drain(self.worker.steps(**terms), count):
            self.train(step)

    def loop_by_list(self, count, terms):
        self.cursor()
        with suppress(RolledBack):
            self.train_batches(range(count), f"l{self.lane}-{now()}", count, float("inf"), terms)

    def loop_by_pass(self, count, terms):
        if self.epoch_era != self.worker.rolled_back_at:
            self.epoch_era, self.epoch = self.worker.rolled_back_at, max(self.epoch - 3, 0)
        epoch, name = self.epoch, f"e{self.epoch}"
        if epoch % 3 == 1 and uses("files"):
            shared = paceline.FilePass(name, "files", 4, shuffle=epoch)
            publish(FILE_PASS, epoch)
        else:
            batch, shuffle = random.choice([3, 4]), epoch if epoch % 2 else None
            shared = paceline.Pass(name, ITEMS, batch, shuffle=shuffle, fingerprint="same")
        try:
            self.epoch += self.train_batches(shared, name, ITEMS, count, terms)
        except ValueError as error:
            if "already" not in str(error) and "second" not in str(error):
                raise
            self.epoch += 1

    def drain(self, loop, most):
        """Now and then it leaves a step unpushed and enters again, which must repeat the batch."""
        self.ran_out = False
        while most > 0 and not stop.is_set():
            self.asked = now()
            if (got := patiently("begin", lambda _: next(loop, None), may_be_short=False)) is None:
                self.ran_out = not self.worker.stopped
                return
            if self.habits.strays("reenter", 0.02):
                iter(loop)
                continue
            yield got
            most -= 1
            if (got[0] if isinstance(got, tuple) else got).ticket:
                self.detour(in_step=False)

    def train_batches(self, batches, name, size, most, terms):
        """True if the loop has come to its end."""
        era, micro_batches = self.worker.rolled_back_at, random.choice([None, None, 3])
        loop = self.worker.steps(batches, micro_batches=micro_batches, **terms)

        def items_of(batch):
            parts = list(batch) if micro_batches else [batch]
            if not micro_batches and self.habits.strays("extend", 0.1):
                with suppress(StopIteration):
                    parts.append(patiently("extend", lambda _: loop.extend(), may_be_short=False))
            items = [int(it) for part in parts for it in np.ravel(part)]
            return {"source": name, "items": items, "asked": self.asked}

        for step, batch in self.drain(loop, most):
            with suppress(Unavailable):  # Micro-batches may time out, and must then come again.
                self.train(step, lambda batch=batch: items_of(batch))
        if self.ran_out:
            log("end", source=name, n=size, era0=era, era=self.worker.rolled_back_at)
        return self.ran_out

    # A step.

    def train(self, step, take_items=dict):
        habits, turn = self.habits, now()
        about = {"clock": step.clock, "bound": step.bound, "era": self.worker.rolled_back_at}
        log("begin", **about, lr=step.lr("rated"))
        about |= {"seq": self.seq, "turn": turn, "bits": habits.bits}
        self.detour(in_step=True)
        queries, self.upcoming = self.upcoming, habits.queries()
        self.read(step, habits.queries() if habits.strays("unforeseen", 0.3) else queries, about)
        if habits.prefetch:
            rows = {name: keys for name, keys in self.upcoming.items() if keys is not None}
            self.worker.prefetch(rows if habits.prefetch == "rows" else self.upcoming)
        time.sleep(habits.pace * random.uniform(0.8, 1.2))
        items = take_items()
        self.detour(in_step=True)
        if habits.strays("second_read", 0.2):
            self.read(step, random.choice([queries, self.upcoming]), about)
        if items or not habits.strays("skip", 0.02):
            self.push(step, queries if chance(0.8) else habits.queries(), about | items)

    def read(self, step, queries, about):
        style = self.habits.style
        if self.habits.strays("other_style", 0.3):
            style = random.choice(["plain", "cached", "preview"])
        self.tickets.settle()
        began, how = now(), {"cached": style == "cached", "preview": style == "preview"}
        read = patiently("read", lambda limit: step.read(queries, **how, timeout=limit))
        found = described(read, queries) | {"rounded": read.rounded}
        found["coarse"] = read.previewed and OPTIONS.repeats > 3500  # A large one is in bfloat16.
        found["extremes"] = options.extremes(read) if "fenced" in queries else None
        found["dial"] = np.unique(read["dial"]).tolist() if "dial" in queries else []
        log("read", t0=began, style=style, **about, **found)

    def marks(self, queries, is_light):
        """The updates that mark this step, and the cells that they touch."""
        mark, updates, touched = np.zeros(COLUMNS, np.float32), {}, []
        mark[2 * self.lane : 2 * self.lane + 2] = 1, token(self.lane, self.seq)
        for table, asked in queries.items():
            if table in options.CONSTRAINED or (is_light and table in ("tower", "emb", "dial")):
                continue
            if table == "dial":
                updates[table] = np.zeros(OPTIONS.repeats)
                continue
            if asked is None:
                updates[table] = np.tile(mark, OPTIONS.repeats)
            else:
                keys = sorted(set(asked))
                updates[table] = keys, np.tile(mark, (len(keys), 1))
            touched += [f"{table}{key}" for key in keys] if table in ("hot", "emb") else [table]
        updates["bits"] = step_id(self.lane, self.seq) * 2 + np.arange(2), np.ones((2, 1), "f4")
        return updates, touched

    def push(self, step, queries, about):
        seq, is_light, lends = self.seq, self.habits.strays("weightless", 0.1), uses("lend", 0.2)
        updates, touched = self.marks(queries, is_light)
        if lends and "tower" in updates:
            values, updates["tower"] = updates["tower"], self.worker.allocate(updates["tower"].size)
            updates["tower"][:] = values
        updates |= {} if is_light else options.updates(self.lane, seq)
        about |= {"light": is_light, "options": not is_light, "flood": "flood" in updates}
        log("push", cells=touched, **about)
        self.seq += 1
        how = {"examples": 0 if is_light else EXAMPLES, "weightless": is_light, "copy": not lends}
        how |= {"cursor": b"%d" % seq, "clip_norm": OPTIONS.clip}
        scratch = {"scratch": ([seq, self.lane], [[1], [1]])} if uses("drop", 0.5) else {}
        try:
            self.tickets.add(seq, step.push(updates | scratch, **how))
        except ValueError as error:
            if "scratch" not in str(error):
                raise
            self.tickets.add(seq, step.push(updates, **how))
            with suppress(ValueError):
                patiently("declare", lambda limit: self.worker.sparse("scratch", 1, timeout=limit))
        if self.habits.waits or self.habits.strays("wait", 0.05):
            with suppress(StepDropped):
                patiently("ticket", step.ticket.wait)

    # Detours.

    def detour(self, in_step):
        worker, strays = self.worker, self.habits.strays
        if not in_step:
            pause_if_hushed(worker)
        if strays("pause", 0.02) and not (in_step and self.has_polled):
            with suppress(Unavailable), worker.paused(2):
                time.sleep(random.choice([0, 0.1, 0.5]))
        if strays("barrier", 0.03) and not in_step:
            self.barrier()
        if strays("nap", 0.004):
            time.sleep(random.choice([0.3, 0.8, 3]))
        if strays("assign", 0.01 * OPTIONS.assigns):
            self.assign()
        if strays("stop", 0.0005):
            name = str(now())
            patiently("stop", lambda limit: worker.stop_job(name, limit))

    def barrier(self):
        latest = Path("barrier")  # Where the others are.
        if not self.is_at_barriers and latest.exists():
            self.barrier_number = int(latest.read_text())
        number, began = self.barrier_number + self.is_at_barriers, now()
        log("reach", n=number)
        try:
            if chance(0.3):
                patiently("barrier", lambda limit: self.worker.barrier("b", number, limit))
            else:
                self.worker.barrier("b", number, random.choice([0, 0.3, 1]) if uses("poll") else 60)
        except Unavailable:
            self.has_polled = True
            return
        log("passed", n=number, t0=began)
        self.barrier_number, self.is_at_barriers, self.has_polled = number, True, False
        publish(latest, number)

    def assign(self):
        self.assigned += 1
        rows = {"reg": (self.lane * 8 + np.arange(8), np.full((8, 1), self.assigned))}
        rows["dial"] = np.full(OPTIONS.repeats, self.assigned * WORKERS + self.lane)
        log("assign0", n=self.assigned, era=self.worker.rolled_back_at)
        try:
            if chance(0.7):
                patiently("assign", lambda limit: self.worker.assign(rows, timeout=limit))
            else:
                self.worker.assign(rows, timeout=0.005)
            log("assign1", n=self.assigned, era=self.worker.rolled_back_at)
        except Unavailable:
            pass
        except ValueError as error:
            if "rolled back" not in str(error):
                raise
            log("assign_refused", n=self.assigned)
