"""The clients that only read. A read outside a step is a *look*."""

import random
import time
from contextlib import contextmanager
from time import monotonic as now

import numpy as np
import options
from calls import AUDITED, HUSH, JOB, NUMBER, chance, described, log, skewed_keys, stop
from record import KEYS, WORKERS

import paceline

WHOLE = {"audit": AUDITED, "marks": None, "tower": None, "reg": np.arange(8 * WORKERS)}


def look(kind, source, t0, t1=None, *, is_full=False, name=None, **wait):
    """It must hold what was saved by `t0`, and nothing that was pushed after `t1`."""
    queries = WHOLE | {
        table: skewed_keys() if kind == "observe" else np.arange(KEYS) for table in ("hot", "emb")
    }
    read = source.read(queries, **wait)
    found = described(read, queries) | {"reg": read["reg"].reshape(WORKERS, 8).tolist()}
    if is_full:
        keys = source.keys("bits", **wait)
        odd = keys[source.read({"bits": keys}, **wait)["bits"][:, 0] != 1]
        found |= {"bits": keys.tolist(), "odd": odd.tolist(), "name": name}
        found["options"] = options.summary(source, **wait)
    log("look", kind=kind, t0=t0, t1=t1 or now(), sv=getattr(source, "version", None), **found)


@contextmanager
def through_outages():
    try:
        yield
    except paceline.Unavailable:
        pass
    except (ValueError, paceline.SnapshotLost) as error:
        log("refused", msg=repr(error)[:200])
        time.sleep(0.3)


def observe():
    """The second observer idles for so long that it rests, if the fleet is a crowd."""
    observer, idles = paceline.observe(JOB), NUMBER == 1
    while not stop.wait(random.uniform(1, 3) if idles else 0.08):
        began = now()
        with through_outages():
            if chance(0.7 if idles else 0.9):
                look("observe", observer, began, timeout=random.choice([2, 2, 0.004]))
                continue
            with observer.snapshot(timeout=2) as snapshot:
                taken = now()
                for _ in range(2):
                    time.sleep(random.random() * (6 if idles else 1))
                    look("snapshot", snapshot, began, taken, is_full=chance(0.1), timeout=2)


def follow():
    follower = None
    while not stop.is_set():
        with through_outages():
            follower = follower or paceline.follow(JOB, timeout=5)
            began, waits = now(), chance(0.4)
            began -= 0 if waits else follower.staleness
            with follower.wait(2) if waits else follower.latest() as model:
                taken, is_full = now(), chance(0.1) or HUSH.exists()
                time.sleep(random.random() * 0.6)
                look("wait" if waits else "latest", model, began, taken, is_full=is_full)


def follow_promoted():
    follower = None
    while not stop.wait(0.5):
        with through_outages():
            follower = follower or paceline.follow(JOB, promoted=True, timeout=5)
            began, waits = now(), chance(0.5)
            began -= 0 if waits else follower.staleness
            with follower.wait(2) if waits else follower.latest() as model:
                log("served", t0=began, v=model.version, digests=options.summary(model)["digests"])


def read_final():
    began = now()
    with paceline.observe(JOB).snapshot(timeout=60) as snapshot:
        keys = snapshot.keys("crowd", timeout=60)
        counts = snapshot.read({"crowd": keys}, timeout=60)["crowd"][:, 0]
        log("extras", keys=keys.tolist(), counts=counts.tolist())
        look("final", snapshot, began, is_full=True, timeout=60)
