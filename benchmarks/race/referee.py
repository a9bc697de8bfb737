"""Times a system that never stops, and scores copies of its model that it takes now and then."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

import torch
from figures import fleet_figures
from hosts import Result, Site, conclude, go, in_background, publish, recorded, tell_time
from logs import Layout, held_out
from models import make_tower
from monitor import Monitor
from phases import phase_figures
from race import Race
from steps import noted_steps, trained_twice
from torch import Tensor
from torch.distributed import Store
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.nn.utils import vector_to_parameters

import paceline

# The tower's weights in one vector, and the rows of some sorted ids of the joined table.
Probe = Callable[[Tensor], tuple[Tensor, Tensor]]

PROBE_TIMEOUT = 15
_POLL_SECONDS = 0.02
_REPORTING_SECONDS = 3  # For the other workers' last notes, once one has seen the pass end.


class Scorer:
    """On a host that it shares with the system, it keeps the copies until the race is over."""

    def __init__(self, site: Site, race: Race, probe: Probe) -> None:
        self.curve: list[tuple[float, float]] = []
        self._counts, ids, self._chances = held_out(site.scratch)
        self._ids, self._places = (ids + Layout(race.model).offsets).unique(return_inverse=True)
        self._tower, self._probe, self._copies = make_tower(race), probe, []
        self._is_alone = site.referee not in site.servers + site.trainers

    def look(self, seconds: float) -> bool:
        asked = time.monotonic()
        try:
            copy = self._probe(self._ids)
        except (paceline.Unavailable, RuntimeError) as error:  # The second is PyTorch RPC's.
            print(f"No copy at {seconds:.1f} s: {error}", flush=True)
            return False
        self._copies.append((seconds + (time.monotonic() - asked) / 2, *copy))
        if self._is_alone:
            self.score()
        return True

    def score(self) -> None:
        # Each thread takes a part. PyTorch's own threads spin, and crawl on a busy machine.
        with ThreadPoolExecutor(initializer=torch.set_num_threads, initargs=[1]) as pool:
            while self._copies:
                at, weights, rows = self._copies.pop(0)
                vector_to_parameters(weights, self._tower.parameters())
                parts = self._counts.split(2048), self._places.split(2048), repeat(rows)
                logits = torch.cat(list(pool.map(self._logits, *parts)))
                self.curve.append((at, log_loss(logits, self._chances).item()))

    @torch.no_grad()
    def _logits(self, counts: Tensor, places: Tensor, rows: Tensor) -> Tensor:
        return self._tower(counts, rows[places])


def reaches(store: Store, counter: str, count: int, until: float, tolerated: int = 0) -> bool:
    """Waits for a count, unless the time runs out or more processes fail than are tolerated."""
    while store.add(counter, 0) < count:
        if time.time() >= until or len(recorded(store, "failures")) > tolerated:
            return False
        time.sleep(_POLL_SECONDS)
    return True


def referee(site: Site, race: Race, probe: Probe, monitor: Monitor | None = None) -> None:
    """With a monitor the system is Paceline, whose pass needs no one worker."""
    store, scorer = site.store(), Scorer(site, race, probe)
    with in_background(tell_time, site):
        are_ready = reaches(store, "ready", race.workers, time.time() + site.patience)
    if not are_ready:
        absent = sorted(site.hosts - {*recorded(store, "hosts")})
        conclude(store, f"only {store.add('ready', 0)} workers were ready. Absent hosts: {absent}")
        return
    needed, tolerated = (1, race.workers // 20) if monitor else (race.workers, 0)
    began, seconds, why, answers = go(store), 0.0, "", True
    if monitor:
        monitor.start(began)
    while not why:
        due = min(seconds + max(0.4, 0.07 * seconds), race.limit)
        if reaches(store, "finished", needed, began + due, tolerated):
            seconds = sorted(recorded(store, "finishes"))[needed - 1]
            reaches(store, "finished", race.workers, time.time() + _REPORTING_SECONDS, tolerated)
            break
        seconds = time.time() - began
        if len(recorded(store, "failures")) > tolerated:
            why = "processes failed"
        elif seconds >= race.limit:
            why = "it reached its time limit"
        else:
            answers = scorer.look(seconds)
    if answers or not why:
        scorer.look(seconds)  # At once, since a system that was cut off trains on.
    result = tally(store, site, race, began, seconds, monitor)
    if not why and (result["trained"] != race.examples or result["trained_twice"]):
        why = "it trained {trained} examples, and {trained_twice} twice".format(**result)
    scorer.score()
    curve = [(at if why else min(at, seconds), loss) for at, loss in scorer.curve]
    publish(store, result | {"curve": curve, "unfinished": why})


def tally(
    store: Store, site: Site, race: Race, began: float, seconds: float, monitor: Monitor | None
) -> Result:
    steps, finished = noted_steps(store), store.add("finished", 0)
    noted = sum(step.examples for step in steps)
    loads = [(host, at - began, load) for host, at, load in recorded(store, "loads")]
    saves = [save for some in recorded(store, "saves") for save in some]
    if site.notes:
        notes = {"steps": steps, "saves": saves, "loads": loads}
        (site.notes / f"race{site.number}.json").write_text(json.dumps(notes))
    return {
        "seconds": seconds,
        # A worker that is lost takes its last notes with it, and only the job knows of those steps.
        "trained": monitor.examples() if monitor and finished < race.workers else noted,
        "trained_twice": trained_twice(steps),
        "noted": noted,
        "finished": finished,
        **fleet_figures(site, race, steps, loads, seconds, monitor),
        "phases": phase_figures(site, race, steps, saves, recorded(store, "finishes")),
        "replicas": monitor.replicas_waits(seconds) if monitor else {},
    }
