"""Keeps each learning-rate scheduler's position in the job, for workers that restart or lag."""

import copy
import gc
import zlib
from collections import Counter
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler, OneCycleLR, ReduceLROnPlateau

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._transfer import Floats


class _Record(NamedTuple):
    """A schedule's table, of which the job keeps the workers' mean."""

    phase: float  # Tells apart the schedules that a job has one after another.
    position: float  # For the next step.
    pace: float  # Its steps for each of the optimizer's. 0 if it follows epochs.
    moved_at: float  # A clock.
    rate: float


class _Followed:
    def __init__(self, scheduler: Any, table: str, phase: int) -> None:
        self.scheduler, self.table, self.phase = scheduler, table, phase
        self.pace = self.moved_at = 0
        self.at_begin: int | None = None  # Its position as the last step of this loop began.
        self._last_move: int | None = None
        groups = scheduler.optimizer.param_groups
        options = [{key: it for key, it in each.items() if key != "params"} for each in groups]
        self._start = copy.deepcopy((scheduler.state_dict(), options))

    @property
    def position(self) -> int:
        # ChainedScheduler keeps none of its own.
        own = self.scheduler if hasattr(self.scheduler, "last_epoch") else _parts(self.scheduler)[0]
        return int(own.last_epoch)

    def record(self, position: int) -> Floats:
        rate = float(self.scheduler.optimizer.param_groups[0]["lr"])
        return np.array(_Record(self.phase, position, self.pace, self.moved_at, rate), np.float32)

    def observe(self, clock: int) -> None:
        if self.at_begin is not None:
            move = self.position - self.at_begin
            self.pace = move if self._last_move in (None, move) else 0
            self.moved_at = clock if move else self.moved_at
            self._last_move = move

    def advance(self, record: _Record, is_first: bool) -> None:
        scheduler, groups = self.scheduler, self.scheduler.optimizer.param_groups
        if is_first:
            self.pace, self.moved_at = round(record.pace), round(record.moved_at)
        if isinstance(scheduler, ReduceLROnPlateau):
            # Its steps cannot be replayed, but they only ever lower the rate.
            if is_first and record.rate < 0.999 * groups[0]["lr"]:
                factor = record.rate / groups[0]["lr"]
                for group in groups:
                    group["lr"] *= factor
            return
        if not (is_first or self.pace) or (target := round(record.position)) <= self.position:
            return
        end = getattr(scheduler, "total_steps", None)
        for _ in range(min(target, end or target) - self.position):
            scheduler.step()
        ended = target >= end if end else target == getattr(scheduler, "T_max", None)
        if is_first and (ended or not any(group["lr"] for group in groups)):
            raise InvalidArgument(
                f"the job has run its {type(scheduler).__name__} to the end. To start another, "
                "name it, as in Optimizer(..., schedule='day 2')"
            )

    def rewind(self) -> None:
        state, options = copy.deepcopy(self._start)
        self.scheduler.load_state_dict(state)
        for group, first in zip(self.scheduler.optimizer.param_groups, options, strict=False):
            group.update(first)
        self.at_begin = None

    def begin(self) -> None:
        scheduler = self.scheduler
        # After a head start or repeated batches it would outrun its loop, and raise.
        if isinstance(scheduler, OneCycleLR) and scheduler.last_epoch >= scheduler.total_steps:
            scheduler.last_epoch = scheduler.total_steps - 2
            scheduler.step()
        self.at_begin = self.position


class Schedules:
    def __init__(
        self, optimizers: Sequence[torch.optim.Optimizer], worker: paceline.Worker, name: str
    ) -> None:
        self._optimizers, self._worker, self._name = optimizers, worker, name
        self._followed: list[_Followed] = []
        self._seen: list[Any] = []
        self._phases = 0
        self._next_clock: int | None = None
        self._shares_data = False

    def begin_loop(self, shares_data: bool, search: bool) -> None:
        """A worker with data of its own keeps its own pace, as it has all its batches to go."""
        self._shares_data = shares_data
        if search:
            self._find()
        for each in self._followed:
            each.at_begin = None

    def begin_step(self, step: paceline.Step, rolled_back: bool) -> None:
        if not self._followed:
            self._next_clock = step.clock + 1
            return
        for each in self._followed:
            each.observe(step.clock)
            if rolled_back:
                self._declare(each.table)  # The checkpoint may lack it.
            if rolled_back and each.pace:  # The script's epochs do not go back.
                each.rewind()
        is_first = self._next_clock is None
        if is_first or rolled_back or (self._shares_data and step.clock != self._next_clock):
            records = self._read(step)
            for each in sorted(records, key=lambda each: records[each].moved_at):
                each.advance(records[each], is_first)
        for each in self._followed:
            each.begin()
        self._next_clock = step.clock + 1

    def records(self) -> dict[str, Tensor]:
        """For the step in hand to push."""
        return {
            each.table: torch.from_numpy(each.record(each.at_begin + each.pace))
            for each in self._followed
            if each.at_begin is not None
        }

    def end_loop(self, observer: paceline.Observer, finished: bool, timeout: float | None) -> None:
        """Saves positions that no step has pushed.

        A scheduler that stood still through a finished loop is about to be stepped.
        """
        active = [each for each in self._followed if each.at_begin is not None]
        if not active:
            return
        records, ahead = self._read(observer, timeout), {}
        for each in active:
            stood_still = not each.pace and each.position == each.at_begin and not each.moved_at
            position = each.position + (finished and stood_still)
            if each in records and position > round(records[each].position):
                ahead[each.table] = each.record(position)
        if ahead:
            self._worker.assign(ahead, timeout=timeout)

    def _read(
        self, reader: paceline.Step | paceline.Observer, timeout: float | None = None
    ) -> dict[_Followed, _Record]:
        read = reader.read({each.table: None for each in self._followed}, timeout=timeout)
        records = {each: _Record(*read[each.table].tolist()) for each in self._followed}
        return {each: it for each, it in records.items() if round(it.phase) == each.phase}

    def _declare(self, table: str) -> None:
        self._worker.dense(table, len(_Record._fields), optimizer=paceline.Mean())

    def _find(self) -> None:
        found = _schedulers_of(self._optimizers)
        new = [each for each in found if each not in self._seen]
        self._seen = found
        if not new:
            return
        self._phases += 1
        phase = 1 + zlib.crc32(f"{self._phases} {self._name}".encode()) % 2**16
        self._followed, counts = [], Counter[str]()
        for scheduler in new:
            kind = type(scheduler).__name__
            table = f"paceline.schedule.{kind}.{counts[kind]}"
            counts[kind] += 1
            self._declare(table)
            self._followed.append(_Followed(scheduler, table, phase))


def _schedulers_of(optimizers: Sequence[torch.optim.Optimizer]) -> list[Any]:
    """An optimizer does not know its schedulers, so only the garbage collector can name them."""
    # Nothing else may be kept: the running loop is a referrer, and must end at its break.
    holders = list(filter(_is_schedule, gc.get_referrers(*optimizers)))
    # Whether an object or its __dict__ is the referrer depends on how Python has laid it out.
    if attributes := [each for each in holders if type(each) is dict]:
        holders += filter(_is_schedule, gc.get_referrers(*attributes))
    found: list[Any] = [each for each in holders if type(each) is not dict]
    parts = [part for each in found for part in _parts(each)]
    return [
        each
        for optimizer in optimizers
        for each in found
        if each.optimizer is optimizer and each not in parts
    ]


def _is_schedule(holder: Any) -> bool:
    if type(holder) is dict:
        return "optimizer" in holder and ("last_epoch" in holder or "_schedulers" in holder)
    return issubclass(type(holder), LRScheduler)


def _parts(scheduler: Any) -> list[Any]:
    return list(getattr(scheduler, "_schedulers", ()))
