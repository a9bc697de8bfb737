"""Reading without holding a clock."""

import ctypes
import os
from typing import ClassVar, TypeVar

from paceline import _convert, _native
from paceline._declare import TableInfo, list_tables
from paceline._errors import Error
from paceline._read import Read
from paceline._table import Catalog, Queries, Request, Table

_Self = TypeVar("_Self", bound="_Reader")


class _Reader:
    _KIND: ClassVar[str]

    def __init__(self, handle: _native.Handle, catalog: Catalog) -> None:
        self._open: tuple[_native.Handle, Catalog] | None = handle, catalog

    def table(self, name: str, *, timeout: float | None = None) -> Table:
        """The table of this name. Raises ValueError if nobody has declared it."""
        _, catalog = self._connection()
        return catalog.find(name, timeout)

    def read(self, queries: Queries, *, timeout: float | None = None) -> Read:
        """Reads as Step.read does."""
        source, catalog = self._connection()
        request = Request.of_queries(catalog, queries, timeout)
        arguments = source.pointer, *request.arguments, _convert.seconds(timeout)
        return Read(_native.Handle(f"{self._KIND}_read", *arguments), request)

    def close(self) -> None:
        self._open = None

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _connection(self) -> tuple[_native.Handle, Catalog]:
        if self._open is None:
            raise Error(f"the {self._KIND} is closed")
        return self._open


class Snapshot(_Reader):
    """Reads that all hold exactly `version`, which the servers keep until this is closed."""

    _KIND = "snapshot"

    def __init__(self, handle: _native.Handle, catalog: Catalog) -> None:
        super().__init__(handle, catalog)
        version = ctypes.c_uint64()
        _native.call("snapshot_version", handle.pointer, ctypes.byref(version))
        self.version = version.value

    def __repr__(self) -> str:
        return f"<Snapshot of version {self.version}>"


class Observer(_Reader):
    """A connection that nobody waits for. A read holds all that was acknowledged before it."""

    _KIND = "observer"

    def __init__(self, job: str) -> None:
        handle = _native.Handle("observe", os.fsencode(job))
        super().__init__(handle, Catalog("observer_table", handle))

    def tables(self, *, timeout: float | None = None) -> dict[str, TableInfo]:
        """Every table that is ready for use, by name."""
        observer, _ = self._connection()
        return list_tables("observer_tables", observer, timeout)

    def snapshot(self, *, may_be_older: bool = False, timeout: float | None = None) -> Snapshot:
        """One version, which holds all that was acknowledged before the call.

        A job keeps few versions at once. When they are all in use this raises ValueError, or with
        `may_be_older` shares the newest. A read raises SnapshotLost if the servers have lost it.
        """
        observer, catalog = self._connection()
        options = bool(may_be_older), _convert.seconds(timeout)
        return Snapshot(_native.Handle("observer_snapshot", observer.pointer, *options), catalog)


def observe(job: _convert.JobPath | None = None) -> Observer:
    """Opens a job for reading. `job` is as for connect."""
    return Observer(_convert.job_path(job))
