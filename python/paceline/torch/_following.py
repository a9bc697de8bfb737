"""Keeps a serving process's model fresh."""

import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

import numpy as np
from torch import nn

import paceline
from paceline import _convert
from paceline._errors import Error
from paceline._packed import Keys, Packed
from paceline.torch._dense import Buffers, Parameters
from paceline.torch._intercept import Hook
from paceline.torch._inventory import Inventory, take_inventory, unwrap
from paceline.torch._link import relink
from paceline.torch._lookups import Lookup


class _Depth(threading.local):
    calls = 0  # Of the model and of snapshot(), one inside another.


class Follower:
    """What follow gives. Any number of threads may call the model at once."""

    def __init__(self, model: nn.Module, inventory: Inventory, follower: paceline.Follower) -> None:
        model = unwrap(model)
        relink(model, self)
        self.version = -1  # Of the latest call.
        self._follower = follower
        self._dense = Parameters(inventory.parameters), Buffers(inventory.buffers, {})
        self._stand_ins = inventory.stand_ins()
        self._weights: paceline.Model | None = None  # While any thread uses them.
        self._users, self._depth, self._idle = 0, _Depth(), threading.Condition()
        self._hooks = [
            model.register_forward_pre_hook(Hook(self._enter), prepend=True),
            model.register_forward_hook(Hook(self._leave), always_call=True),
        ]
        with self.snapshot():
            stored = self._in_use().tables()
        for weight in self._stand_ins:
            weight.tables.connect(self, stored)

    @property
    def staleness(self) -> float:
        """The next call holds all that was acknowledged this many seconds ago."""
        return self._follower.staleness

    def refresh(self, timeout: float | None = None) -> None:
        """Waits until calls hold all that was acknowledged before now."""
        self._follower.wait(timeout).close()
        with self.snapshot():
            pass

    @contextmanager
    def snapshot(self) -> Iterator[None]:
        """Keeps the model at one version, as a call does. Calls that want a newer one wait."""
        self._enter()
        try:
            yield
        finally:
            self._leave()

    def close(self) -> None:
        """Stops following. The model cannot be called afterwards."""
        self._follower.close()

    def release(self) -> None:
        self.close()
        for hook in self._hooks:
            hook.remove()

    def __enter__(self) -> "Follower":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def foretold(self, lookup: Lookup, trained: bool) -> None:
        """A read needs no network, so nothing is gained by guessing."""

    def rows(self, ids: Packed) -> paceline.Read:
        return self._in_use().read(ids)

    def written_ids(self, tables: Iterable[str]) -> dict[str, Keys]:
        return {table: self._in_use().keys(table).view(np.int64) for table in tables}

    def follow_once(self) -> None:
        self._in_use()

    def _in_use(self) -> paceline.Model:
        if self._weights is None or not self._depth.calls:
            raise Error(
                "only a call of the whole model reads one version by itself. Use its parts in "
                "`with follower.snapshot():`"
            )
        return self._weights

    def _enter(self, *_: object) -> None:
        if not self._depth.calls:
            with self._idle:
                # The parameters are overwritten in place, so the calls under way must end first.
                while (latest := self._follower.latest()).version != self.version and self._users:
                    self._idle.wait()
                if latest.version != self.version:
                    self._load(latest)
                self._weights = self._weights or latest
                self._users += 1
        self._depth.calls += 1

    def _leave(self, *_: object) -> None:
        if not self._depth.calls:  # _enter has raised.
            return
        self._depth.calls -= 1
        if not self._depth.calls:
            with self._idle:
                self._users -= 1
                if not self._users:
                    self._weights = None
                    self._idle.notify_all()

    def _load(self, weights: paceline.Model) -> None:
        for copies in self._dense:
            copies.load(weights.read(Packed.dense(copies.all)), copies.all)
        for weight in self._stand_ins:
            weight.forget_whole()
        self.version = weights.version


def follow(
    model: nn.Module,
    job: _convert.JobPath | None = None,
    *,
    strict: bool = True,
    names: Mapping[str, str] | None = None,
    timeout: float | None = None,
) -> Follower:
    """Keeps a copy of a running job's weights in this process, and lets the model predict from it.

    Each call of the model uses the newest whole version that has arrived, and needs no network.
    `job` is as for connect, and `strict` and `names` are as for load.
    """
    with paceline.observe(job) as observer:
        stored = observer.tables(timeout=timeout)
    inventory = take_inventory(model, stored, names or {})
    inventory.require_stored(stored, "the job", strict)
    return Follower(
        model, inventory, paceline.follow(job, tables=inventory.tables(), timeout=timeout)
    )
