"""Imitates a race in one process, to find settings and the share of the pass that a target needs.

    python benchmarks/race/imitation.py paceline paceline:age=0:bits=32 rpc --device cuda

`paceline` takes one step a clock. `rpc` has the rival's own optimizers, to which each push comes
after one of every other worker. An entry may also set the fields of Conditions.
"""

import argparse
import itertools
import json
import math
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

import torch
from hosts import Result, processes
from links import Links
from logs import Batch, Layout, Teacher
from models import TOWERS, make_tower
from on_async_peers import Push, Tower
from race import Race, race_of
from report import final_loss, largest_rise, seconds_to, target_of
from rows import Rows, tables_of_rows
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.nn.functional import embedding
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from tuning import RunningClip

from paceline.torch.loop.source import FRESH_CLOCKS

_PROBES = 20
_HOST_WORKERS = 8
_HOT_SHARE = 1 / 3000  # Of the examples touch a hot row, or more.
_UNSAVED_WAVES = 2  # Which a cold row lacks even if it is not fetched early.
_TURNS = 8  # The rival's pushes of a clock are computed in so many groups.

Model = tuple[Tensor, Tensor]  # The tower's weights in one vector, and the rows of a joined table.


class Conditions(NamedTuple):
    late: float = 0.2  # The share of Paceline's steps that miss their wave, and join the next.
    age: float = 3  # The clocks by which its reads of all but the hot rows lag. 0 is exact reads.
    # Each example stands for so many, and has the mean of their clicks. That is so many times less
    # work for the same noise of the labels, but fewer rare ids are seen.
    repeats: float = 1
    until: float = 1  # The share of the pass at which to stop.
    autocast: float = 0  # 1 halves the time on a CPU, but hides what rounding a read costs.


def hot_rows(race: Race, sample: Batch) -> Tensor:
    layout = Layout(race.model)
    ids = sample[1] + layout.offsets.to(sample[1].device)
    return ids.flatten().bincount(minlength=layout.rows) >= _HOT_SHARE * len(ids)


class Fleet:
    """Computes what many workers would, at once."""

    def __init__(self, race: Race, conditions: Conditions, device: str) -> None:
        layout = Layout(race.model)
        self._precision = torch.autocast(device, torch.bfloat16, bool(conditions.autocast))
        self._tower = make_tower(race).to(device)
        self._rows, self._offsets = layout.rows, layout.offsets.to(device)

    def _logits(self, weights: Tensor, rows: Tensor, batch: Batch) -> Tensor:
        vector_to_parameters(weights.to(rows.device), self._tower.parameters())
        with self._precision:
            return self._tower(batch[0], rows).float()

    @torch.no_grad()
    def score(self, model: Model, batch: Batch) -> float:
        logits = self._logits(model[0], model[1][batch[1] + self._offsets], batch)
        return log_loss(logits, batch[2]).nan_to_num(math.inf).item()

    def push(self, model: Model, batch: Batch, summed: int, links: Links) -> Push:
        """The gradients of the summed loss. Rows have one for each `summed` examples."""
        senders = torch.arange(len(batch[1]), device=batch[1].device) // summed
        keys = batch[1] + self._offsets + senders[:, None] * self._rows
        distinct, places = keys.unique(return_inverse=True)
        ids = distinct % self._rows
        rows = links.read_rows(ids, model[1][ids]).requires_grad_()
        logits = self._logits(links.read_tower(model[0]), embedding(places, rows), batch)
        loss = log_loss(logits, batch[2]) * len(logits)
        *of_tower, of_rows = torch.autograd.grad(loss, [*self._tower.parameters(), rows])
        of_tower = links.pushed_tower(parameters_to_vector(of_tower))
        return of_tower.cpu(), ids, links.pushed_rows(ids, of_rows)


class OldReads:
    """The rows as workers read them. Each change waits for some clocks, which may differ by row."""

    def __init__(self, weights: Tensor) -> None:
        self.weights = weights.clone()
        self._unread: list[tuple[int, Tensor, Tensor]] = []

    def follow(self, due: int, ids: Tensor, values: Tensor) -> None:
        self._unread.append((due, ids, values))

    def advance(self, clock: int) -> None:
        for due, ids, values in self._unread:
            if due <= clock:
                self.weights[ids] = values
        self._unread = [it for it in self._unread if it[0] > clock]


def parts_of(batch: Batch, sizes: int | list[int]) -> Iterator[Batch]:
    return zip(*(it.split(sizes) for it in batch), strict=True)


def delta_of(pushes: list[Push], links: Links) -> Push:
    """The sum of the hosts' sums, which is rounded again."""
    of_towers, all_ids, all_rows = zip(*pushes, strict=True)
    ids, places = torch.cat(all_ids).unique(return_inverse=True)
    of_rows = all_rows[0].new_zeros(len(ids), all_rows[0].shape[1])
    of_rows.index_add_(0, places, torch.cat(all_rows))
    return links.summed_tower(sum(of_towers)), ids, links.pushed_rows(ids, of_rows)


def rows_of(race: Race, examples: int, device: str) -> Rows:
    tables, shards = tables_of_rows(race).to(device), race.shards or 6
    return Rows(race, examples, tables * shards + torch.arange(len(tables), device=device) % shards)


def age_damping(age: float, clocks: int) -> tuple[float, float]:
    """The servers' factors on the tower's rate and on the rows', as in age_damping.h."""
    of_all = 1 / (1 + 8 * age / (1 + clocks))
    return of_all, of_all / (1 + 10 * age**2 / (1 + (clocks / 20) ** 2))


def with_lead(race: Race, age: float) -> Race:
    """Nearly the servers' longer momentum for old gradients, in the optimizer's own options."""
    beta1 = 1 - (1 - race.beta1) / (1 + 2 * age)
    lead = (1 - race.raw) * 2 * age * (1 - beta1)
    return replace(
        race, beta1=beta1, rate=race.rate * (1 + lead), raw=(race.raw + lead) / (1 + lead)
    )


def paceline(race: Race, conditions: Conditions, device: str) -> Iterator[Model]:
    fleet, rows = Fleet(race, conditions, device), rows_of(race, race.clock_examples, device)
    hot = hot_rows(race, next(clocks_of(race, conditions.repeats, device)))
    links, reads, clip = Links(race, hot), OldReads(rows.weights), RunningClip(race)
    parameters = list(make_tower(race).requires_grad_(False).parameters())
    optimizer = with_lead(race, conditions.late).tower_optimizer(parameters)
    sizes = [it.numel() for it in parameters]
    on_time, late = max(1, round((1 - conditions.late) * race.workers)) * race.batch, []
    parts = [it for it in (on_time, race.clock_examples - on_time) if it]
    for clock, batch in enumerate(clocks_of(race, conditions.repeats, device)):
        fetches_early = clock >= FRESH_CLOCKS and conditions.age > 0
        model = parameters_to_vector(parameters), reads.weights
        fresh, *rest = (
            fleet.push(model, it, _HOST_WORKERS * race.batch, links)
            for it in parts_of(batch, parts)
        )
        (of_tower, ids, of_rows), late = delta_of([fresh, *late], links), rest
        scale = clip.scale(torch.hypot(of_tower.norm(), of_rows.norm().cpu())) / race.clock_examples
        for weights, gradient in zip(parameters, (scale * of_tower).split(sizes), strict=True):
            weights.grad = gradient.view_as(weights)
        factor, damping = race.factor_at_clock(clock), age_damping(conditions.late, clock + 1)
        optimizer.param_groups[0]["lr"] = race.rate * factor * damping[0]
        optimizer.step()
        rows.step(race.row_rate * factor * damping[1], ids, scale * of_rows, ends_clock=True)
        age = int(conditions.age if fetches_early else min(conditions.age, _UNSAVED_WAVES))
        for lag, some in ((0, ids[hot[ids]]), (age, ids[~hot[ids]])):
            reads.follow(clock + lag, some, rows.weights[some])
        reads.advance(clock)
        yield parameters_to_vector(parameters), rows.weights


def rpc(race: Race, conditions: Conditions, device: str) -> Iterator[Model]:
    fleet, rows, tower = (
        Fleet(race, conditions, device),
        rows_of(race, race.batch, device),
        Tower(race),
    )
    links = Links(race, torch.ones(len(rows.weights), dtype=torch.bool, device=device))
    together, on_the_way = race.workers // _TURNS, deque[Push]()
    if race.workers % _TURNS or race.sums % together:
        raise ValueError(f"workers must make {_TURNS} equal groups, and sums some of those")
    for batch in clocks_of(race, conditions.repeats, device):
        for turn, part in enumerate(parts_of(batch, together * race.batch)):
            if len(on_the_way) == _TURNS:
                of_tower, ids, of_rows = on_the_way.popleft()
                pushes = tower.push(of_tower / race.batch, together)
                rate = race.row_rate * race.rate_factor(pushes * race.batch)
                rows.step(rate, ids, of_rows / race.batch, ends_clock=turn == 0)
            model = tower.ahead.float(), rows.weights
            on_the_way.append(fleet.push(model, part, race.batch, links))
        yield tower.weights, rows.weights


@cache
def teacher_of(model: str, device: str) -> Teacher:
    return Teacher(model, device)


def clocks_of(race: Race, repeats: float, device: str) -> Iterator[Batch]:
    teacher, clocks = teacher_of(race.model, device), race.examples // race.clock_examples
    for clock in range(clocks):
        seed = race.seed * 100_003 + clock
        counts, ids, clicks, chances = teacher.draw(race.clock_examples, seed, clock / clocks)
        random = torch.Generator(device).manual_seed(-seed)
        clicks += torch.binomial(torch.full_like(chances, repeats - 1), chances, random)
        yield counts, ids, clicks / repeats


def shrunk(race: Race, repeats: int) -> Race:
    sizes = {"batch": race.batch // repeats, "examples": race.examples // repeats}
    return replace(race, accumulator=race.accumulator / repeats**2, **sizes)


def imitate(options: argparse.Namespace, run: tuple[str, int, str]) -> Result:
    """A result whose times are shares of the pass."""
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    torch.backends.cuda.matmul.allow_tf32 = True
    (model, seed, entry), device = run, options.device
    system, *changes = entry.split(":")
    texts = dict(it.split("=", 1) for it in [*options.all, *changes])
    conditions = Conditions(
        **{it: float(texts.pop(it)) for it in Conditions._fields if it in texts}
    )
    race = race_of(system, model, "klshampoo", seed, map("=".join, texts.items()))
    examples = tuple(it.to(device) for it in teacher_of(model, "cpu").held_out())
    referee, curve = Fleet(race, conditions, device), []
    models = {"paceline": paceline, "rpc": rpc}[system](
        shrunk(race, int(conditions.repeats)), conditions, device
    )
    for clocks, weights in enumerate(models, 1):
        trained = clocks * race.clock_examples
        if trained * _PROBES >= (len(curve) + 1) * race.examples:
            curve.append((trained / race.examples, referee.score(weights, examples)))
        if trained >= conditions.until * race.examples:
            break
    return {"entry": entry, **vars(race), **conditions._asdict(), "seconds": 1, "curve": curve}


def summary(result: Result) -> str:
    return (
        "{model} {entry}, seed {seed}: ".format(**result)
        + f"the target at {seconds_to(result, target_of(result)):.3f} of the pass, "
        + f"final loss {final_loss(result):.5f}, largest rise {largest_rise(result):.2%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("entries", nargs="+", help="as for the race")
    add("--models", nargs="+", default=["dcn"], choices=TOWERS)
    add("--seeds", nargs="+", default=[101], type=int)
    add("--all", nargs="+", default=[], metavar="FIELD=VALUE", help="for every entry")
    add("--device", default="cpu")
    add("--jobs", default=1, type=int, help="runs at a time")
    add("--out", default="/dev/null", help="a file to add the results to")
    options = parser.parse_args()
    runs = itertools.product(options.models, options.seeds, options.entries)
    with ProcessPoolExecutor(options.jobs, processes) as pool, open(options.out, "a") as out:
        for result in pool.map(partial(imitate, options), runs):
            print(json.dumps(result), file=out, flush=True)
            print(summary(result), flush=True)


if __name__ == "__main__":
    main()
