"""Filling a new sparse table from an iterator, which cannot give a piece twice."""

import ctypes
from collections.abc import Iterator
from dataclasses import dataclass

from paceline import _convert, _native
from paceline._declare import Rows
from paceline._errors import InvalidArgument, Unavailable
from paceline._table import Arrays

# Iterators that failed to fill a table. What is left of one would make a table with rows missing.
_spent: list[Iterator[Rows]] = []


@dataclass
class _Attempt:
    """One iterator's turn at filling the table."""

    name: str
    pieces: Iterator[Rows]
    loader: _native.Handle
    missing_key: (
        int | None
    )  # An earlier attempt timed out after it, and this one has yet to see it.
    first_key: int | None = None
    piece: Arrays | None = None  # Taken from the iterator, and not known to be saved.
    timed_out: bool = False

    def run(self, dim: int, seconds: float) -> _native.Handle:
        self.timed_out = False
        while self._wanted() and (piece := self.piece or self._take_piece(dim)):
            try:
                _native.call("loader_add", self.loader.pointer, ctypes.byref(piece.to_c()), seconds)
            except Unavailable:
                self.timed_out = True
                raise
            self.piece = None
        if self.missing_key is not None and self._wanted():
            raise InvalidArgument(
                f"the rows for table '{self.name}' lack key {self.missing_key}, which the call "
                "that timed out was given, so their source is partly used: start it afresh"
            )
        try:
            return _native.Handle("loader_finish", self.loader.pointer, seconds)
        except Unavailable:
            self.timed_out = True
            raise

    def _wanted(self) -> bool:
        wanted = ctypes.c_bool()
        _native.call("loader_wanted", self.loader.pointer, ctypes.byref(wanted))
        return wanted.value

    def _take_piece(self, dim: int) -> Arrays | None:
        try:
            given = next(self.pieces)
        except StopIteration:
            return None
        self.piece = Arrays.of_update(self.name, dim, given)
        if (keys := self.piece.keys) is not None and keys.size:
            if self.first_key is None:
                self.first_key = int(keys.flat[0])
            if self.missing_key is not None and self.missing_key in keys:
                self.missing_key = None
        return self.piece


class Loads:
    """A worker's loads. One that timed out goes on when it is given the same iterator again."""

    def __init__(self, worker: _native.Handle) -> None:
        self._worker = worker
        self._resumable: dict[str, _Attempt] = {}
        self._first_keys: dict[str, int] = {}  # Of loads that timed out, until the table is whole.

    def load(
        self, spec: _native.TableSpec, pieces: Iterator[Rows], timeout: float | None
    ) -> _native.Handle:
        name, seconds = spec.name.decode(), _convert.seconds(timeout)
        attempt = self._resumable.pop(name, None)
        if attempt is None or attempt.pieces is not pieces:
            if any(pieces is spent for spent in _spent):
                raise InvalidArgument(
                    f"that iterator is partly used: load table '{name}' from a new one"
                )
            loader = _native.Handle(
                "worker_load", self._worker.pointer, ctypes.byref(spec), seconds
            )
            attempt = _Attempt(name, pieces, loader, self._first_keys.get(name))
        _spent[:] = [spent for spent in _spent if spent is not pieces]
        try:
            table = attempt.run(spec.dim, seconds)
        except BaseException:
            _spent.append(pieces)
            if attempt.timed_out:
                self._resumable[name] = attempt
                if attempt.first_key is not None:
                    self._first_keys.setdefault(name, attempt.first_key)
            raise
        self._first_keys.pop(name, None)
        return table
