"""Watches a Paceline job as its operator would, and takes it through the modes."""

import json
import re
import ssl
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from statistics import fmean
from typing import Any

from hosts import Site, in_background, record
from jobs import command
from race import Race

import paceline

Status = dict[str, Any]

_SCRAPE_SECONDS = 0.1
_METRIC = re.compile(r"^paceline_(\w+) (\S+)", re.MULTILINE)
_KEPT = "examples_per_second", "fresh_share", "step_seconds", "bottleneck", "bound_by", "mode"


class Monitor:
    """Its times are seconds of the race."""

    def __init__(self, site: Site, race: Race, job: Path) -> None:
        self.samples: list[Status] = []
        self.commits: list[float] = []
        self.stays: list[tuple[str, float, float]] = []  # A mode, when asked for, when reached.
        self.events: list[tuple[float, str]] = []
        self._site, self._race, self._job = site, race, job
        self._began, self._stack = 0.0, ExitStack()
        self._connect: Callable[..., HTTPConnection] = HTTPConnection
        if race.tls and len(site.hosts) > 1:
            trust = ssl.create_default_context(cafile=job / "tls" / "ca.pem")
            self._connect = partial(HTTPSConnection, context=trust)

    def start(self, began: float) -> None:
        words = ["paceline", "status", "--json", "--watch", "--job", self._job]
        self._began, status = began, subprocess.Popen(words, stdout=subprocess.PIPE)
        self._stack.callback(status.kill)
        nodes = paceline.status(self._job)["nodes"]
        watchers = [partial(self._watch_status, status.stdout)]
        watchers += [
            partial(self._scrape, it["http"]) for it in nodes if it["role"] == "coordinator"
        ]
        for watcher in watchers + ([self._tour] if self._race.system == "tour" else []):
            self._stack.enter_context(in_background(watcher))

    def close(self) -> None:
        self._stack.close()

    def examples(self) -> int:
        return paceline.status(self._job)["examples"] or 0

    def replicas_waits(self, seconds: float) -> dict[str, tuple[float, float]]:
        """The mean and the largest share of `seconds` that a replica waited for link or disk."""
        nodes = [
            it["http"] for it in paceline.status(self._job)["nodes"] if it["role"] == "replica"
        ]
        with ThreadPoolExecutor() as pool:
            answers = [it for it in pool.map(self._metrics, nodes) if it]
        return {
            what: (fmean(shares), max(shares))
            for what in ("link", "disk")
            if (shares := [it[f"{what}_busy_seconds_total"] / seconds for it in answers])
        }

    def _now(self) -> float:
        return time.time() - self._began

    def _watch_status(self, lines: Iterable[bytes], over: threading.Event) -> None:
        before = None
        for line in lines:
            if over.is_set():
                return
            now = _sample(json.loads(line), self._now(), before)
            for change in _changes(before or now, now):
                print(f"At {before['at']:.0f} s, {change}", flush=True)
                self.events.append((before["at"], change))
            self.samples.append({key: now[key] for key in now.keys() - {"leaders"}})
            before = now

    def _scrape(self, coordinator: str, over: threading.Event) -> None:
        """An observer's reads would time commits more finely, but each calls on every replica."""
        examples = 0.0
        while not over.wait(_SCRAPE_SECONDS):
            if (found := self._metrics(coordinator).get("examples_total", 0)) > examples:
                self.commits.append(self._now())
                examples = found

    def _metrics(self, node: str) -> dict[str, float]:
        """Nothing, of a node that is away."""
        link = self._connect(node, timeout=1)
        with suppress(OSError, HTTPException), closing(link):
            link.request("GET", "/metrics")
            return {
                name: float(it) for name, it in _METRIC.findall(link.getresponse().read().decode())
            }
        return {}

    def _tour(self, over: threading.Event) -> None:
        store, bound = self._site.store(), self._race.bound or "3"
        for mode in "lockstep", "async", bound, "async", "lockstep", bound:  # All six switches.
            if over.wait(self._race.stay) or store.add("finished", 0):
                record(store, "failures", "the race ended before the tour of the modes did")
                return
            asked = self._now()
            command(self._job, "mode", mode, "--wait", f"--timeout={self._race.limit}")
            self.stays.append((mode, asked, self._now()))
        print("The tour is over", flush=True)


def _sample(status: Status, at: float, before: Status | None) -> Status:
    by_host: dict[str, list[Status]] = {}
    for node in status["nodes"]:
        by_host.setdefault(node["address"].rpartition(":")[0], []).append(node)
    dead = sum(worker["state"] == "dead" for worker in status["workers"])
    away = [host for host, its in by_host.items() if {it["state"] for it in its} == {"unreachable"}]
    unwell = sum(node["state"] != "ok" for node in status["nodes"])
    return {key: status[key] for key in _KEPT} | {
        "at": round(at, 2),
        "dead": before["dead"] if before and not status["workers"] else dead,
        "away": away,
        "unwell": unwell,
        "mending": bool(away or (unwell and before and before["mending"])),
        "waiting_for": status["waiting_for"],
        "warnings": status["warnings"][:3],
        "leaders": {
            host: [node["name"] for node in nodes if node["leader"]]
            for host, nodes in by_host.items()
        },
    }


def _changes(before: Status, now: Status) -> Iterator[str]:
    for host in {*now["away"]} - {*before["away"]}:
        yield f"{host} went away, leading with {' '.join(before['leaders'][host]) or 'no node'}"
    for host in {*before["away"]} - {*now["away"]}:
        yield f"{host} came back"
    if before["mending"] and not now["mending"]:
        yield "every node was well again"
    if now["dead"] > before["dead"]:
        yield f"{now['dead'] - before['dead']} workers were declared dead"
