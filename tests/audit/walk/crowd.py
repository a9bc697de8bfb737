"""Many light workers in one process. From 64 on, hosts carry beats and idle observers rest."""

import collections
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from time import monotonic as now

import numpy as np
from calls import JOB, NUMBER, OPTIONS, log, patiently, pause_if_hushed, stop

import paceline

KEYS = itertools.count((NUMBER << 52) + int(now() * 1e6))  # No later process repeats one.


def settle(pending):
    while pending and (state := pending[0][0].state) != "pending":
        log("extra", state=state, **pending.popleft()[1])


def train(worker, step):
    era, key = worker.rolled_back_at, next(KEYS)
    log("begin", clock=step.clock, bound=step.bound, era=era, lr=step.lr("rated"))
    patiently("read", lambda limit: step.read({"dial": None}, preview=True, timeout=limit))
    time.sleep(OPTIONS.pace * random.uniform(0.8, 1.2))
    about = {"key": key, "era": era, "clock": step.clock, "pushed": now()}
    return step.push({"crowd": ([key], [[1]]), "dial": np.zeros(OPTIONS.repeats)}), about


def work(name):
    worker = patiently("connect", lambda _: paceline.connect(JOB, name, host_group="g", timeout=20))
    pending, steps = collections.deque(), worker.steps(timeout=2)
    while not stop.is_set():
        if step := patiently("begin", lambda _, it=steps: next(it, None), may_be_short=False):
            pending.append(train(worker, step))
        else:
            worker.clear_stop()
            steps = worker.steps(timeout=2)
        settle(pending)
        pause_if_hushed(worker)
    with suppress(paceline.StepDropped, paceline.RolledBack):
        patiently("close", worker.close)
    settle(pending)


def run():
    names = [f"x{NUMBER}-{number}" for number in range(OPTIONS.crowd // 3)]
    threads = ThreadPoolExecutor(len(names))
    for ended in as_completed([threads.submit(work, name) for name in names]):
        ended.result()
