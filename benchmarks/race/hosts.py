"""Where a race runs, and how its hosts agree on its start, its failures and its result.

Only the referee's host is needed to the end. Any other may be lost, or be started again.
"""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import timedelta
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any

import torch
import torch.multiprocessing
from race import Race
from torch.distributed import PrefixStore, Store, TCPStore

Result = dict[str, Any]

_POLL_SECONDS = 0.25  # A hundred hosts share one store.
_LOAD_SECONDS = 1
_TICK_SECONDS, _TIME_QUESTIONS = 0.002, 20
_CORE_STATES = {"user": [0, 1], "kernel": [2, 5, 6], "stolen": [7], "idle": [3, 4]}  # /proc/stat's.
_SCORING_SECONDS = 40  # For a referee to take its last copy of the model, and to score them.

processes = torch.multiprocessing.get_context("forkserver")


@dataclass(frozen=True)
class Site:
    servers: list[str]
    trainers: list[str]
    referee: str
    me: str
    port: int  # The store's. Each race has a later one of its own.
    patience: float  # The seconds that a race may take to start.
    log: Path  # Of Paceline's nodes on this host.
    notes: Path | None  # The referee's folder for what the workers noted.
    scratch: Path = Path()
    number: int = 0  # Of the race.

    @property
    def hosts(self) -> set[str]:
        return {self.referee, *self.servers, *self.trainers}

    @property
    def keeps_time(self) -> bool:
        return self.me == self.referee

    @property
    def rendezvous(self) -> str:
        return f"tcp://{self.servers[0]}:{self.port + 1 + self.number}"

    def store(self, *, serve: bool = False) -> Store:
        """A connection of its own, since one that waits holds up other threads."""
        timeout = timedelta(seconds=self.patience + _SCORING_SECONDS)
        store = TCPStore(self.referee, self.port, None, serve, timeout, wait_for_workers=False)
        return PrefixStore(str(self.number), store)

    @staticmethod
    def host_of(hosts: list[str], rank: int, count: int) -> str:
        return hosts[rank * len(hosts) // count]

    def mine(self, hosts: list[str], count: int) -> list[int]:
        return [rank for rank in range(count) if self.host_of(hosts, rank, count) == self.me]

    @contextmanager
    def running(self, target: Callable[..., None], ranks: list[int], *args: Any) -> Iterator[None]:
        started = [
            processes.Process(target=_on_one_core, args=(target, rank, self, *args), daemon=True)
            for rank in ranks
        ]
        for process in started:
            process.start()
        try:
            with in_background(_look_after, self, started):
                yield
        finally:
            for process in started:
                process.kill()


@contextmanager
def in_background(target: Callable[..., None], *args: Any) -> Iterator[None]:
    """Runs `target` with one more argument: an event that is set when the block ends."""
    over = threading.Event()
    threading.Thread(target=target, args=(*args, over), daemon=True).start()
    try:
        yield
    finally:
        over.set()


def record(store: Store, key: str, value: Any) -> None:
    """Adds to a list, without waiting for the store."""
    store.append(key, json.dumps(value) + ",")


def recorded(store: Store, key: str) -> list[Any]:
    return json.loads(b"[" + store.get(key)[:-1] + b"]") if store.check([key]) else []


def _on_one_core(target: Callable[..., None], rank: int, site: Site, *args: Any) -> None:
    torch.set_num_threads(1)
    try:
        target(rank, site, *args)
    except Exception as error:
        record(site.store(), "failures", f"{site.me}: {target.__name__} {rank}: {error!r:.500}")
        raise


def _look_after(site: Site, started: list[BaseProcess], over: threading.Event) -> None:
    """Reports this host's load, and those of its processes that a signal has ended."""
    store, alive, before = site.store(), set(started), _usage()
    while not over.wait(_LOAD_SECONDS):
        for process in [it for it in alive if (it.exitcode or 0) < 0]:
            record(store, "failures", f"{site.me}: a process got signal {-process.exitcode}")
            alive.remove(process)
        now = _usage()
        grown = {name: now[name] - before[name] for name in now}
        seconds, ticks = grown.pop("at"), sum(grown[it] for it in _CORE_STATES)
        load = {
            name: round(it / (ticks if name in _CORE_STATES else seconds), 3)
            for name, it in grown.items()
        }
        record(store, "loads", [site.me, now["at"], load])
        before = now


def _usage() -> dict[str, float]:
    """The time, the cores' ticks, the busiest link's MB in and out, the busiest disk's seconds."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    lines = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    links = [counts.split() for name, counts in lines if name.strip() != "lo"]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "at": time.time(),
        **{state: sum(ticks[it] for it in columns) for state, columns in _CORE_STATES.items()},
        "in": max((int(link[0]) for link in links), default=0) / 1e6,
        "out": max((int(link[8]) for link in links), default=0) / 1e6,
        "disk": max((int(disk[12]) for disk in disks), default=0) / 1e3,
    }


def tell_time(site: Site, over: threading.Event) -> None:
    store = site.store()
    while not over.wait(_TICK_SECONDS):
        store.set("now", repr(time.time()))


def lead_of_referee(store: Store) -> float:
    """Of its clock over this host's, while it tells the time. The freshest answer counts."""
    return max(float(store.get("now")) - time.time() for _ in range(_TIME_QUESTIONS))


def on_the_mark(store: Store) -> float:
    """Returns the time at which the race began."""
    store.add("ready", 1)
    return float(store.get("go"))


def go(store: Store) -> float:
    store.set("go", repr(began := time.time()))
    print("The race is on", flush=True)
    return began


def publish(store: Store, result: Result) -> None:
    """The first result stands."""
    store.compare_set("result", "", json.dumps(result | {"failures": recorded(store, "failures")}))


def conclude(store: Store, why: str) -> None:
    """Publishes the progress that has been recorded. `why` is empty if that is the whole pass."""
    so_far = {"seconds": 0, "trained": 0, "curve": []}
    for progress in recorded(store, "progress"):
        so_far |= progress | {"curve": so_far["curve"] + progress["curve"]}
    publish(store, so_far | {"unfinished": why})


def await_result(site: Site, race: Race) -> None:
    """On the referee's host, this also ends a race that hangs."""
    store, deadline, why = site.store(), time.time() + site.patience, "it did not start in time"
    began = failed = False
    while not store.check(["result"]):
        time.sleep(_POLL_SECONDS)
        if not site.keeps_time:
            continue
        if not began and (began := store.check(["go"])):
            deadline, why = time.time() + race.limit + _SCORING_SECONDS, "it hung"
        if not failed and (failed := store.check(["failures"])):
            deadline, why = time.time() + began * _SCORING_SECONDS, "a process failed"
        if time.time() > deadline:
            conclude(store, why)
