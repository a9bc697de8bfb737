"""Reading without holding a clock."""

import ctypes
import os
from collections.abc import Mapping
from typing import Any, ClassVar, Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from paceline import _convert, _native
from paceline._declare import TableInfo, list_tables
from paceline._errors import Error, InvalidArgument
from paceline._read import Read
from paceline._table import Catalog, Queries, Request, Table

_Held = TypeVar("_Held")
_Self = TypeVar("_Self", bound="Closable[Any]")


class Closable(Generic[_Held]):
    """Lets go of something when it is closed. Calls that are under way keep it until they end."""

    _KIND: ClassVar[str]

    def __init__(self, held: _Held) -> None:
        self._open: _Held | None = held

    def close(self) -> None:
        self._open = None

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _held(self) -> _Held:
        held = self._open
        if held is None:
            raise Error(f"the {self._KIND} is closed")
        return held


def keys_in(key_list: _native.Handle) -> NDArray[np.uint64]:
    address, count = ctypes.c_void_p(), ctypes.c_size_t()
    _native.call("key_list_get", key_list.pointer, ctypes.byref(address), ctypes.byref(count))
    keys = np.empty(count.value, np.uint64)
    ctypes.memmove(keys.ctypes.data, address, keys.nbytes)
    return keys


class _Reader(Closable[tuple[_native.Handle, Catalog]]):
    def table(self, name: str, *, timeout: float | None = None) -> Table:
        """The table of this name. Raises ValueError if nobody has declared it."""
        _, catalog = self._held()
        return catalog.look_up(name, timeout)

    def read(self, queries: Queries, *, timeout: float | None = None) -> Read:
        """Reads as Step.read does."""
        return self._read(f"{self._KIND}_read", queries, timeout)

    def _read(self, function: str, queries: Queries, timeout: float | None) -> Read:
        source, catalog = self._held()
        try:
            request = Request.of_queries(catalog, queries, timeout)
        except InvalidArgument:
            # A name may have gone to a table of the other kind.
            if not isinstance(queries, Mapping):
                raise
            named = [catalog.find(name, timeout) for name in queries if isinstance(name, str)]
            if not catalog.refresh(named, timeout):
                raise
            request = Request.of_queries(catalog, queries, timeout)
        arguments = source.pointer, *request.arguments, _convert.seconds(timeout)
        try:
            return Read(_native.Handle(function, *arguments), request)
        except InvalidArgument:
            if not catalog.refresh([table for table, _ in request.parts], timeout):
                raise
        return self._read(function, queries, timeout)


class Latest(_Reader):
    """Reads as an observer does, over a worker's connections. See journal/the-first-seconds.md."""

    _KIND = "worker"

    def read(self, queries: Queries, *, timeout: float | None = None) -> Read:
        return self._read("worker_read_latest", queries, timeout)


class Snapshot(_Reader):
    """Reads that all hold exactly `version`, which the servers keep until this is closed."""

    _KIND = "snapshot"

    def __init__(self, handle: _native.Handle, catalog: Catalog) -> None:
        super().__init__((handle, catalog))
        version = ctypes.c_uint64()
        _native.call("snapshot_version", handle.pointer, ctypes.byref(version))
        self.version = version.value

    def read(
        self, queries: Queries, *, averaged: bool = False, timeout: float | None = None
    ) -> Read:
        """Reads as Step.read does. If `averaged`, tables that keep a moving average give that."""
        function = "snapshot_read_averaged" if averaged else "snapshot_read"
        return self._read(function, queries, timeout)

    def keys(self, table: Table | str, *, timeout: float | None = None) -> NDArray[np.uint64]:
        """The keys that have a row, sorted."""
        snapshot, catalog = self._held()
        arguments = catalog.addresses[catalog.find(table, timeout).name], _convert.seconds(timeout)
        return keys_in(_native.Handle("snapshot_keys", snapshot.pointer, *arguments))

    def __repr__(self) -> str:
        return f"<Snapshot of version {self.version}>"


class Observer(_Reader):
    """A connection that nobody waits for. A read holds all that was acknowledged before it."""

    _KIND = "observer"

    def __init__(self, job: str) -> None:
        handle = _native.Handle("observe", os.fsencode(job))
        super().__init__((handle, Catalog("observer_table", handle)))

    def tables(self, *, timeout: float | None = None) -> dict[str, TableInfo]:
        """Every table that is ready for use, by name."""
        observer, _ = self._held()
        return list_tables(
            _native.Handle("observer_tables", observer.pointer, _convert.seconds(timeout))
        )

    def snapshot(self, *, may_be_older: bool = False, timeout: float | None = None) -> Snapshot:
        """One version, which holds all that was acknowledged before the call.

        A job keeps few versions at once. When they are all in use this raises ValueError, or with
        `may_be_older` shares the newest. A read raises SnapshotLost if the servers have lost it.
        """
        observer, catalog = self._held()
        options = bool(may_be_older), _convert.seconds(timeout)
        return Snapshot(_native.Handle("observer_snapshot", observer.pointer, *options), catalog)

    def _snapshot_of_worker(self, timeout: float | None = None) -> Snapshot:
        """Neither refused for the limit on versions nor older, so it holds a worker's own steps."""
        observer, catalog = self._held()
        arguments = observer.pointer, _convert.seconds(timeout)
        return Snapshot(_native.Handle("observer_snapshot_of_worker", *arguments), catalog)


def observe(job: _convert.JobPath | None = None) -> Observer:
    """Opens a job for reading. `job` is as for connect."""
    return Observer(_convert.job_path(job))
