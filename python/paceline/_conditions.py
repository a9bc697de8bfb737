"""Assignments that the servers refuse if their values are out of date."""

import ctypes
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from paceline import _convert, _native
from paceline._errors import InvalidArgument
from paceline._table import Request
from paceline._worker import Worker

# A table, with its values or some of its (keys, rows). They are always assigned together.
Atom = tuple[str, Any]


class Condition(NamedTuple):
    """As in include/paceline/paceline.h."""

    since: int
    base: int = 0
    live: bool = False
    untrained: bool = False
    watched: Collection[str] = ()
    written: Collection[str] = ()
    added: Collection[str] = ()
    no_step_since: int = 0
    drops_steps: bool = False


class Conflict(IntEnum):
    NONE = 0
    ROLLED_BACK = 1
    DEAD = 2
    TRAINED = 3
    WRITTEN = 4


class Assigned(NamedTuple):
    conflict: Conflict
    version: int
    stepped_at: int


def assign_if(
    worker: Worker, atoms: Iterable[Atom], condition: Condition, timeout: float | None = None
) -> Assigned:
    """As Worker.assign, but of any size, unless there is a conflict."""
    try:
        return _assign_if(worker, joined(atoms), condition, timeout)
    except InvalidArgument:
        # A rollback takes the tables away, and their servers may say so before the worker hears.
        assigned = _assign_if(worker, {}, Condition(condition.since), timeout)
        if not assigned.conflict:
            raise
        return assigned


def _assign_if(
    worker: Worker, updates: dict[str, Any], condition: Condition, timeout: float | None
) -> Assigned:
    fields = (it if isinstance(it, int) else _names(it) for it in condition)
    described = _native.Condition(*fields)
    conflict, version, stepped_at = ctypes.c_int(), ctypes.c_uint64(), ctypes.c_uint64()
    request = Request.of_updates(worker._catalog, updates, timeout)
    arguments = *request.arguments, ctypes.byref(described), _convert.seconds(timeout)
    results = ctypes.byref(conflict), ctypes.byref(version), ctypes.byref(stepped_at)
    _native.call("worker_assign_if", worker._handle.pointer, *arguments, *results)
    return Assigned(Conflict(conflict.value), version.value, stepped_at.value)


@contextmanager
def declaring_since(worker: Worker, version: int) -> Iterator[None]:
    """Within it, the worker creates no table if the job was rolled back after that version.

    A table that it knows is declared with no question to the job, so call tables() first.
    """
    since = ctypes.c_uint64(version)
    try:
        _native.call("worker_declare_since", worker._handle.pointer, ctypes.byref(since))
        yield
    finally:
        _native.call("worker_declare_since", worker._handle.pointer, None)


def found_trained(worker: Worker) -> bool:
    """Whether the job held any step when the worker connected."""
    answer = ctypes.c_bool()
    _native.call("worker_found_trained", worker._handle.pointer, ctypes.byref(answer))
    return answer.value


def joined(atoms: Iterable[Atom]) -> dict[str, Any]:
    by_table: dict[str, list[Any]] = {}
    for table, update in atoms:
        by_table.setdefault(table, []).append(update)
    return {
        table: parts[0] if len(parts) == 1 else tuple(map(np.concatenate, zip(*parts, strict=True)))
        for table, parts in by_table.items()
    }


def _names(names: Collection[str]) -> _native.Names:
    return _native.Names((ctypes.c_char_p * len(names))(*(it.encode() for it in names)), len(names))
