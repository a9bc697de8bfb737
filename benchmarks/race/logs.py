"""Seeded click logs in Criteo's shape, each labelled by a teacher of its own kind."""

import math
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch
from race import Race
from torch import Tensor

COUNTS, FIELDS = 13, 26
PROFILE, HISTORY = 9, 20  # Of din's log. A candidate item stands between them.
HELD_OUT = 16_384
_ZIPF, _TRAITS, _CHUNK = 1.05, 4, 32_768
_DRIFT = math.radians(30)
_TEACHER_SEED = 0  # A model has one teacher and one held-out set, and so one target loss.


class Layout:
    """Each table has `size` ids, and fills `slots` columns of the log."""

    def __init__(self, model: str) -> None:
        self.sizes = np.geomspace(4, 3.1e6, FIELDS).astype(int).tolist()
        self.slots = [1] * FIELDS
        if model == "din":
            self.sizes = [*self.sizes[::3], 2_000_000]
            self.slots = [1] * PROFILE + [1 + HISTORY]
        self.names = [f"field{table}" for table in range(len(self.sizes))]
        self.rows = sum(self.sizes)
        sizes, slots = torch.tensor(self.sizes), torch.tensor(self.slots)
        self.slot_sizes = sizes.repeat_interleave(slots)
        self.offsets = (sizes.cumsum(0) - sizes).repeat_interleave(slots)  # In one joined table.

    def by_table(self, ids: Tensor) -> dict[str, Tensor]:
        return dict(zip(self.names, ids.split(self.slots, 1), strict=True))


class Teacher:
    def __init__(self, model: str) -> None:
        self.layout, random = Layout(model), torch.Generator().manual_seed(_TEACHER_SEED)

        def normal(*shape: int) -> Tensor:
            return torch.randn(shape, generator=random)

        self.traits = normal(self.layout.rows, 1 + _TRAITS)
        self.count_net = normal(COUNTS, 32) / COUNTS**0.5, normal(32) / 32**0.5
        self.pair_weights = normal(FIELDS, FIELDS) / FIELDS
        inputs = COUNTS + FIELDS * _TRAITS
        self.hidden, self.outputs = normal(inputs, 16) / inputs**0.5, normal(16, 2) / 4
        self.gates, self.gated = normal(2, inputs, 8) / inputs**0.5
        self.structure = {
            "dlrm": self.pairs,
            "dcn": self.drifting,
            "din": self.attention,
            "masknet": self.segments,
        }[model]

    def chances(self, counts: Tensor, ids: Tensor, progress: float) -> Tensor:
        appeal, traits = self.traits[ids + self.layout.offsets].split([1, _TRAITS], 2)
        appeal = appeal[:, :, 0] - appeal[:, :, 0].mean(0)
        shared = (
            0.15 * appeal.sum(1) + torch.sin(2 * counts @ self.count_net[0]) @ self.count_net[1]
        )
        own = self.structure(counts, traits, progress)
        return torch.sigmoid(shared + (own - own.mean()) / own.std() - 1.4)

    def pairs(self, _: Tensor, traits: Tensor, __: float) -> Tensor:
        return ((self.pair_weights @ traits) * traits).sum((1, 2))

    def drifting(self, counts: Tensor, traits: Tensor, progress: float) -> Tensor:
        turned = torch.tensor([math.cos(_DRIFT * progress), math.sin(_DRIFT * progress)])
        return (
            (torch.cat([counts, traits.flatten(1)], 1) @ self.hidden).abs() @ self.outputs @ turned
        )

    def attention(self, _: Tensor, traits: Tensor, __: float) -> Tensor:
        likeness = (traits[:, PROFILE + 1 :] * traits[:, PROFILE, None]).sum(2)
        return (likeness.softmax(1) * likeness.tanh()).sum(1) + 0.5 * likeness.mean(1)

    def segments(self, counts: Tensor, traits: Tensor, _: float) -> Tensor:
        """Each example belongs mostly to one of eight segments, which has tastes of its own."""
        inputs = torch.cat([counts, traits.flatten(1)], 1)
        return ((3 * inputs @ self.gates).softmax(1) * (inputs @ self.gated)).sum(1)

    def draw(self, count: int, seed: int, progress: float) -> tuple[Tensor, Tensor, Tensor, Tensor]:
        random, sizes = torch.Generator().manual_seed(seed), self.layout.slot_sizes
        counts = torch.randn(count, COUNTS, generator=random).half().float()
        tail = torch.rand(count, len(sizes), generator=random) * (1 - (sizes + 1) ** (1 - _ZIPF))
        ids = torch.minimum(((1 - tail) ** (1 / (1 - _ZIPF))).long(), sizes) - 1
        chances = self.chances(counts, ids, progress)
        return counts, ids, torch.bernoulli(chances, generator=random), chances


class Log:
    """A log in files that a host's processes map."""

    def __init__(self, race: Race, folder: Path, mode: str = "r") -> None:
        self.layout = Layout(race.model)
        columns = [("counts", "f2", COUNTS), ("ids", "i4", sum(self.layout.slots)), ("click", "u1")]
        self.records = np.memmap(folder / "log", columns, mode, shape=race.examples)
        self.held_out_file = folder / "held-out"

    @classmethod
    def write(cls, race: Race, folder: Path) -> None:
        log, teacher = cls(race, folder, "w+"), Teacher(race.model)

        def fill(start: int) -> None:
            torch.set_num_threads(1)
            part = log.records[start : start + _CHUNK]
            drawn = teacher.draw(
                _CHUNK, race.seed * 100_003 + start // _CHUNK + 1, start / race.examples
            )
            part["counts"], part["ids"], part["click"] = (
                it[: len(part)].numpy() for it in drawn[:3]
            )

        threads = torch.get_num_threads()
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(fill, range(0, race.examples, _CHUNK)))
        torch.set_num_threads(threads)
        counts, ids, _, chances = teacher.draw(HELD_OUT, -1, 1.0)
        torch.save((counts, ids, chances), log.held_out_file)

    def batch(self, start: int, count: int) -> tuple[Tensor, Tensor, Tensor]:
        part = self.records[start : start + count]
        columns = part["counts"].astype("f4"), part["ids"].astype("i8"), part["click"].astype("f4")
        counts, ids, clicks = map(torch.from_numpy, columns)
        return counts, ids, clicks

    def held_out(self) -> tuple[Tensor, Tensor, Tensor]:
        """With the teacher's chances for labels, which gives the expected loss with less noise."""
        return torch.load(self.held_out_file)
