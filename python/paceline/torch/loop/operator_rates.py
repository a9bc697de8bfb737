"""Says whose rate counts for a table, the script's or that of `paceline lr`: the later one's.

The ledger has the operator's rates. The job's records have, for any other rate that a script has
named, the operator's latest change at that time. See journal/one-formula-for-rates.md.
"""

import ctypes
import itertools
import json
import logging
from collections.abc import Collection
from functools import lru_cache
from typing import Any, NamedTuple, Protocol

import paceline
from paceline import _native

# The rate that a group was made with. It is in the group, so it is saved wherever `lr` is.
NAMED = "paceline_named_lr"


class Records(Protocol):
    def get(self, name: str) -> Any: ...

    def put(self, name: str, value: Any) -> Any: ...


class Change(NamedTuple):
    boundary: int
    lr: float

    def is_after(self, other: "Change") -> bool:
        """A change replaces one with the same boundary."""
        return self.boundary >= other.boundary and self != other


NO_CHANGE = Change(-1, 0.0)


class _History(NamedTuple):
    # The one in force and those that are pending, with their clocks, which a rollback postpones.
    changes: dict[Change, int]
    rates: set[float]  # Theirs, and those of earlier changes.


@lru_cache(maxsize=1)
def _parsed(text: bytes) -> dict[str, _History]:
    return {
        table: _History(
            {Change(*it): clock for *it, clock in changes}, {*former, *(lr for _, lr, _ in changes)}
        )
        for table, changes, former in json.loads(text)
    }


class OperatorRates:
    """As the worker knows them when this is made."""

    def __init__(self, worker: paceline.Worker) -> None:
        text = ctypes.c_char_p()
        _native.call("worker_rate_changes", worker._handle.pointer, ctypes.byref(text))
        self._tables = _parsed(text.value)

    def at(self, table: str, clock: int | None = None) -> Change:
        """With no clock, the latest."""
        changes = self._tables[table].changes if table in self._tables else {}
        due = (it for it in reversed(changes) if clock is None or changes[it] <= clock)
        return next(due, NO_CHANGE)

    def has_set(self, table: str, rate: float) -> bool:
        return table in self._tables and rate in self._tables[table].rates

    def earlier(self, table: str) -> set[float]:
        """The rates of changes whose boundaries the job has forgotten."""
        changes, rates = self._tables.get(table, _History({}, set()))
        return rates - {it.lr for it in changes}

    def name(self, records: Records, rate: float, latest: dict[str, Change]) -> dict[str, Change]:
        """Gives each table's latest change when that rate was first named, or else `latest`."""
        if records.get(_label_of_old(rate)):
            return dict.fromkeys(latest, NO_CHANGE)
        found: dict[str, Any] = {}
        labels = (f"naming {at} of rate {rate!r}" for at in itertools.count())
        while missing := {table: it for table, it in latest.items() if table not in found}:
            label = next(labels)
            found |= records.get(label) or records.put(label, missing)
        named = {table: Change(*found[table]) for table in latest}
        _warn(rate, {it.lr for table, it in named.items() if NO_CHANGE != it == self.at(table)})
        return named


def note_named_before(records: Records, rate: float) -> None:
    """A release that kept no such record has named it before the operator's latest change."""
    records.put(_label_of_old(rate), True)


def _label_of_old(rate: float) -> str:
    return f"early naming of rate {rate!r}"


def _warn(rate: float, replaced: Collection[float]) -> None:
    for each in replaced:
        logging.getLogger("paceline").warning(
            "the script's rate of %g is newer than the %g of `paceline lr`", rate, each
        )
