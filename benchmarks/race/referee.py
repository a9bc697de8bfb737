"""Times a system that never stops: copies its model now and then, and scores the copies later."""

import time
from collections.abc import Callable

import torch
from logs import Log
from models import make_tower
from race import Race, Site, next_probe, publish, wait_for
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.nn.utils import vector_to_parameters

# The tower's weights in one vector, and the rows of some sorted ids of the joined table.
Probe = Callable[[Tensor], tuple[Tensor, Tensor]]


def referee(site: Site, race: Race, probe: Probe) -> None:
    store, log = site.store(), Log(race, site.scratch)
    counts, ids, chances = log.held_out()
    distinct, places = (ids + log.layout.offsets).unique(return_inverse=True)
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    wait_for(store, "ready", race.workers)
    store.set("go", "")
    start, seconds, finished, copies = time.monotonic(), 0.0, False, []
    while not finished:
        finished = wait_for(store, "finished", race.workers, start + next_probe(seconds))
        seconds = time.monotonic() - start
        copies.append((seconds, *probe(distinct)))
    if (trained := store.add("trained", 0)) != race.examples:
        raise RuntimeError(f"{race.system} trained {trained} examples of {race.examples}")
    torch.set_num_threads(threads)
    tower, curve = make_tower(race), []
    with torch.no_grad():
        for at, weights, rows in copies:
            vector_to_parameters(weights, tower.parameters())
            parts = zip(counts.split(2048), places.split(2048), strict=True)
            logits = torch.cat([tower(some, rows[their]) for some, their in parts])
            curve.append((at, log_loss(logits, chances).item()))
    publish(store, seconds, curve)
