"""What the clients share."""

import json
import random
import signal
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from time import monotonic as now
from types import SimpleNamespace

import numpy as np
from record import KEYS, WORKERS, Writer

import paceline

JOB, ROLE, NUMBER = "workers", sys.argv[1], int(sys.argv[2])
OPTIONS = SimpleNamespace(**json.loads(Path("options.json").read_text()))
AUDITED = np.arange(12)
HUSH = Path("hush")  # While it exists, workers pause, so that readers get the same version.
FILE_PASS = Path("file-pass")  # It has the epoch of the latest pass over files.
log = Writer(f"{ROLE}{NUMBER}")
stop = threading.Event()
signal.signal(signal.SIGTERM, lambda *_: stop.set())


class Quit(Exception):
    """The run has ended amid a wait for other workers."""


def chance(odds):
    return random.random() < odds


def uses(feature, odds=1):
    return feature not in OPTIONS.without and chance(odds)


def patiently(name, call, may_be_short=True):
    """Repeats call(timeout) through its timeouts, some of which are tiny."""
    while True:
        limit = random.choice([0.002, 0.02]) if may_be_short and uses("short", 0.05) else 2
        began = now()
        try:
            return call(limit)
        except paceline.PushRefused:  # Its table was dropped, and the worker may go on.
            if name in ("ticket", "close"):
                return None
        except paceline.Unavailable as error:
            if now() - began > 1:
                log("timeout", op=name, t0=began, limit=limit, msg=str(error)[:200])
            if stop.is_set() and name == "barrier":
                raise Quit from error


def pause_if_hushed(worker):
    if HUSH.exists():
        with suppress(paceline.Unavailable), worker.paused(2):
            while HUSH.exists() and not stop.is_set():
                time.sleep(0.05)


def publish(path, number):
    (own := Path(f"{path}-{ROLE}{NUMBER}")).write_text(str(number))
    own.rename(path)


def skewed_keys():
    return [min(int(random.paretovariate(0.7)) - 1, KEYS - 1) for _ in range(3)]


def cells(read, queries):
    """Each row of `hot` and `emb` is a cell. Another table is one, so its rows should be equal."""
    found = []
    for table, keys in queries.items():
        values = read[table] * (-1 if table in ("tower", "emb") else 1)
        if table in ("hot", "emb"):
            found += [(f"{table}{key}", row) for key, row in zip(keys, values, strict=True)]
        elif table in ("audit", "marks", "tower"):
            rows = values.reshape(-1, 2 * WORKERS)
            found += [(table, it) for it in rows[np.r_[True, (rows[1:] != rows[:-1]).any(1)]][:12]]
    return [
        (cell, [int(it) if it == int(it) else it for it in row.tolist()]) for cell, row in found
    ]


def described(read, queries):
    return {
        "cells": cells(read, queries),
        "v": read.version,
        "min": read.min_clock,
        "rclock": read.clock,
        "rbound": read.bound,
        "previewed": read.previewed,
    }
