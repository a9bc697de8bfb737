"""Imitates a race on one core, to find settings and the share of the pass that a target needs.

    python benchmarks/race/imitation.py paceline:workers=128:batch=256 rpc --model dcn

`paceline` takes one step a clock on fresh gradients. `rpc` is the rival's own server, to which each
push comes after one of every other worker. Towers compute in bfloat16.
"""

import argparse
import tempfile
from collections import deque
from collections.abc import Iterator
from pathlib import Path

import torch
from logs import Batch, Layout, Log, held_out, open_log, prepare
from models import TOWERS, make_tower
from on_async_peers import Push, Shard
from race import ROW_RANGE, SETTINGS, Race, race_of
from report import seconds_to
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.nn.functional import embedding
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from tuning import RunningClip

_SHARDS = 6
_PROBES = 40
_PROBES_PAST_TARGET = 3

Model = tuple[Tensor, Tensor]  # The tower's weights in one vector, and the rows of a joined table.


class Worker:
    def __init__(self, race: Race) -> None:
        self.tower, self.offsets = make_tower(race).bfloat16(), Layout(race.model).offsets

    def loss(self, model: Model, batch: Batch) -> tuple[Tensor, Tensor, Tensor]:
        """With the batch's distinct ids and their rows."""
        counts, ids, labels = batch
        distinct, places = (ids + self.offsets).unique(return_inverse=True)
        rows = model[1][distinct].requires_grad_()
        vector_to_parameters(model[0].bfloat16(), self.tower.parameters())
        logits = self.tower(counts.bfloat16(), embedding(places, rows).bfloat16())
        return log_loss(logits.float(), labels), distinct, rows

    def push(self, model: Model, batch: Batch) -> Push:
        loss, ids, rows = self.loss(model, batch)
        *of_tower, of_rows = torch.autograd.grad(loss, [*self.tower.parameters(), rows])
        return parameters_to_vector(of_tower).float(), ids, of_rows


class Rows:
    """The servers' Adagrad or WhitenedAdagrad."""

    def __init__(self, race: Race) -> None:
        layout, self.whitens = Layout(race.model), race.whiten
        self.weights = torch.empty(layout.rows, race.width).uniform_(-ROW_RANGE, ROW_RANGE)
        width = 1 if self.whitens else race.width
        self.squares = torch.full((layout.rows, width), race.clock_accumulator)
        self.ends = torch.tensor(layout.sizes).cumsum(0)
        self.moments = torch.zeros(len(layout.sizes) * _SHARDS, race.width, race.width)

    def step(self, rate: float, ids: Tensor, gradients: Tensor) -> None:
        if self.whitens:
            self._whiten(ids, gradients)
        squares = gradients.square()
        self.squares[ids] += squares.mean(1, keepdim=True) if self.whitens else squares
        self.weights[ids] -= rate * gradients / self.squares[ids].sqrt()

    def _whiten(self, ids: Tensor, gradients: Tensor) -> None:
        steps = gradients / (self.squares[ids] + gradients.square().mean(1, keepdim=True)).sqrt()
        owners = torch.bucketize(ids, self.ends, right=True) * _SHARDS + ids % _SHARDS
        groups = owners.argsort().split(owners.bincount().tolist())
        for moments, group in zip(self.moments, groups, strict=False):
            if len(group):
                moments.addmm_(steps[group].T, steps[group], beta=0.95)
                values, vectors = torch.linalg.eigh(moments / moments.trace())
                gains = (values + 1e-5).rsqrt()
                gains /= (values * gains.square()).sum().sqrt()
                gradients[group] @= (vectors * gains) @ vectors.T


def batches(race: Race, log: Log, clock: int) -> Iterator[Batch]:
    for first in range(clock * race.clock_examples, (clock + 1) * race.clock_examples, race.batch):
        yield log.between(first, first + race.batch)


def paceline(race: Race, log: Log) -> Iterator[Model]:
    worker, rows, clip = Worker(race), Rows(race), RunningClip(race)
    parameters = list(make_tower(race).requires_grad_(False).parameters())
    optimizer, sizes = race.tower_optimizer(parameters), [it.numel() for it in parameters]
    for clock in range(race.examples // race.clock_examples):
        model = parameters_to_vector(parameters), rows.weights
        pushes = [worker.push(model, batch) for batch in batches(race, log, clock)]
        of_towers, all_ids, all_rows = zip(*pushes, strict=True)
        ids, places = torch.cat(all_ids).unique(return_inverse=True)
        of_rows = torch.zeros(len(ids), race.width).index_add_(0, places, torch.cat(all_rows))
        of_tower = sum(of_towers)
        scale = clip.scale(torch.hypot(of_tower.norm(), of_rows.norm())) / race.workers
        for weights, gradient in zip(parameters, (scale * of_tower).split(sizes), strict=True):
            weights.grad = gradient.view_as(weights)
        optimizer.param_groups[0]["lr"] = race.rate * race.factor_at_clock(clock)
        optimizer.step()
        rows.step(race.row_rate * race.factor_at_clock(clock), ids, scale * of_rows)
        yield parameters_to_vector(parameters), rows.weights


def rpc(race: Race, log: Log) -> Iterator[Model]:
    worker, server, on_the_way = Worker(race), Shard(race), deque[Push]()
    for clock in range(race.examples // race.clock_examples):
        for batch in batches(race, log, clock):
            if len(on_the_way) == race.workers:
                server.exchange(torch.zeros(1, dtype=torch.int64), on_the_way.popleft(), False)
            on_the_way.append(worker.push((server.tower.ahead, server.rows), batch))
        yield server.tower.weights, server.rows


def curve_of(race: Race, folder: Path) -> list[tuple[float, float]]:
    """The held-out loss by the share of the pass, until it has stayed below the target."""
    prepare(race, folder, trains=True)
    system = {"paceline": paceline, "rpc": rpc}[race.system]
    referee, examples, curve = Worker(race), held_out(folder), []
    for clocks, model in enumerate(system(race, open_log(race, folder)), 1):
        share = clocks * race.clock_examples / race.examples
        if share * _PROBES >= len(curve) + 1:
            curve.append((share, referee.loss(model, examples)[0].item()))
            if all(it < SETTINGS[race.model]["target"] for _, it in curve[-_PROBES_PAST_TARGET:]):
                break
    return curve


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("entries", nargs="+", help="as for the race")
    parser.add_argument("--model", default="dcn", choices=TOWERS)
    parser.add_argument("--seed", default=101, type=int)
    options = parser.parse_args()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    for entry in options.entries:
        race = race_of(entry, options.model, "shampoo", options.seed)
        with tempfile.TemporaryDirectory() as folder:
            curve = curve_of(race, Path(folder))
        share = seconds_to({"curve": curve}, SETTINGS[race.model]["target"])
        losses = ", ".join(f"{loss:.4f} at {at:.2f}" for at, loss in curve[3::4])
        print(f"{race.model} {entry}: the target after {share:.2f} of the pass. Loss: {losses}")


if __name__ == "__main__":
    main()
