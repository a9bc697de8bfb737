"""Tables, and the arrays that go to them."""

import ctypes
from array import array
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from operator import mul
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from paceline import _convert, _native
from paceline._errors import InvalidArgument
from paceline._packed import Packed

# Keyed by Table or by name. A mapping's key type is invariant, so a union would suit no dict.
Queries = Mapping[Any, ArrayLike | None] | Packed
Updates = Mapping[Any, ArrayLike | tuple[ArrayLike, ArrayLike]] | Packed

_MOST_LISTS = 64


@dataclass(frozen=True)
class Table:
    """A sparse table has rows of `dim` floats, and a dense one `size` floats. The other is 0."""

    name: str
    dim: int
    size: int


class Catalog:
    """The tables that one connection has declared or looked up."""

    def __init__(self, look_up: str, connection: _native.Handle, is_fixed: bool = False) -> None:
        """Unless it `is_fixed`, a name may go to another table, by a drop or a rollback."""
        self._look_up, self.connection, self._is_fixed = look_up, connection, is_fixed
        self._epochs: dict[str, int] = {}  # In which each name was last found.
        self._tables: dict[str, Table] = {}
        self._handles: list[_native.Handle] = []
        self.addresses: dict[str, int | None] = {}  # Of the handles, by table name.
        self._found_in = 0  # The epoch of the lists that loops ask for at every step.
        self._found: dict[tuple[str, ...], list[Table]] = {}

    def add(self, name: str, handle: _native.Handle) -> Table:
        dim, size = ctypes.c_uint32(), ctypes.c_uint64()
        _native.call("table_shape", handle.pointer, ctypes.byref(dim), ctypes.byref(size))
        table = Table(name, dim.value, size.value)
        if self._tables.get(name) != table:
            self._handles.append(handle)
            self.addresses[name] = handle.pointer.value
            self._tables[name], self._found = table, {}
        return self._tables[name]

    def look_up(self, name: str, timeout: float | None = None) -> Table:
        """Asks the library, since a table may have been dropped and declared in another shape."""
        return self.add(name, self._fetch(_convert.text("a table, if not a Table,", name), timeout))

    def refresh(self, tables: list[Table], timeout: float | None) -> bool:
        """Whether one of them has another shape by now."""
        return [self.look_up(table.name, timeout) for table in tables] != tables

    def epoch(self) -> int:
        """It rises whenever the library hears that a name may have lost its table."""
        epoch = ctypes.c_uint64()
        if not self._is_fixed:
            _native.call(f"{self._look_up}_epoch", self.connection.pointer, ctypes.byref(epoch))
        return epoch.value

    def identify(self, name: str) -> int:
        """Takes the table that the library knows by that name, and never waits.

        It gives the version that declared it, which no other table of the name has, or else 0.
        """
        declared_at, text = ctypes.c_uint64(), _convert.text("a table, if not a Table,", name)
        arguments = self.connection.pointer, text, ctypes.byref(declared_at)
        if handle := _native.Handle(f"{self._look_up}_if_known", *arguments):
            self.add(name, handle)
        return declared_at.value

    def find(self, table: Table | str, timeout: float | None = None) -> Table:
        return self._find(table, self.epoch(), timeout)

    def find_all(self, tables: Iterable[Table | str], timeout: float | None) -> list[Table]:
        epoch = self.epoch()
        return [self._find(table, epoch, timeout) for table in tables]

    def find_named(self, names: tuple[str, ...], timeout: float | None) -> list[Table]:
        if (epoch := self.epoch()) != self._found_in or len(self._found) > _MOST_LISTS:
            self._found_in, self._found = epoch, {}
        if (tables := self._found.get(names)) is None:
            tables = [self._find(name, epoch, timeout) for name in names]
            self._found[names] = tables
        return tables

    def _find(self, table: Table | str, epoch: int, timeout: float | None) -> Table:
        name = table.name if isinstance(table, Table) else table
        if not isinstance(name, str) or self._epochs.get(name) != epoch:
            if self._is_fixed or not self.identify(name):
                self.look_up(name, timeout)
            self._epochs[name] = epoch
        known = self._tables[name]
        if isinstance(table, Table) and (table.dim, table.size) != (known.dim, known.size):
            known = self.look_up(name, timeout)
            if (table.dim, table.size) != (known.dim, known.size):
                raise InvalidArgument(f"this job has {known}, not {table}, which has another shape")
        return known

    def _fetch(self, name: bytes, timeout: float | None) -> _native.Handle:
        seconds = _convert.seconds(timeout)
        return _native.Handle(self._look_up, self.connection.pointer, name, seconds)

    def rate(self, function: str, asker: _native.Handle, table: Table | str) -> float:
        lr = ctypes.c_double()
        _native.call(
            function, asker.pointer, self.addresses[self.find(table).name], ctypes.byref(lr)
        )
        return lr.value


@dataclass(slots=True)
class Arrays:
    """One table's part of a call. It keeps alive what its C form points to."""

    keys: NDArray[np.uint64] | None = None
    values: NDArray[np.float32] | None = None
    given: object = None  # What the caller passed for the values.

    @classmethod
    def of_query(cls, table: Table, keys: ArrayLike | None) -> "Arrays":
        if table.dim:
            return cls(_convert.keys(table.name, keys))
        if keys is not None:
            raise InvalidArgument(f"table '{table.name}' is dense, so it takes None for keys")
        return cls()

    @classmethod
    def of_update(cls, name: str, dim: int, update: Any) -> "Arrays":
        if not dim:
            return cls(values=_convert.values(name, update), given=update)
        if not isinstance(update, tuple | list) or len(update) != 2:
            raise InvalidArgument(f"table '{name}' is sparse, so it takes a pair (keys, values)")
        keys, values = _convert.keys(name, update[0]), _convert.values(name, update[1])
        # The library checks the count of values, but cannot see a transposed array.
        if values.size and not _fits(values.shape, keys.shape, dim):
            raise InvalidArgument(
                f"table '{name}' has rows of width {dim}, so {keys.size} keys need values of shape "
                f"{(*keys.shape, dim)}, not {values.shape}"
            )
        return cls(keys, values, update[1])

    def places(self) -> tuple[int, int, int, int]:
        """The address and the size of the keys, and of the values."""
        keys = (0, 0) if self.keys is None else (self.keys.ctypes.data, self.keys.size)
        values = (0, 0) if self.values is None else (self.values.ctypes.data, self.values.size)
        return *keys, *values

    def to_c(self, table: int | None = None) -> _native.Rows:
        return _native.Rows(table, *self.places())


def _fits(values: tuple[int, ...], keys: tuple[int, ...], dim: int) -> bool:
    """Of shapes. Either may have axes of the other joined into one."""
    if values[-1:] != (dim,):
        return (dim, values) == (1, keys)
    of_rows, of_keys = ({1, *accumulate(it, mul)} for it in (values[:-1], keys))
    return max(of_rows) != max(of_keys) or of_rows <= of_keys or of_keys <= of_rows


class Request:
    """The tables and arrays of one read or push. It keeps alive what its C form points to."""

    def __init__(
        self,
        catalog: Catalog,
        tables: list[Table],
        key_shapes: list[tuple[int, ...]],
        arrays: Sequence[Arrays] | Packed,
        places: Iterable[Sequence[int]],
    ) -> None:
        """`places` has a column for each field of a paceline_rows but the first."""
        self.catalog, self.parts = catalog, list(zip(tables, key_shapes, strict=True))
        fields: list[Any] = [0] * (5 * len(tables))
        fields[::5] = [catalog.addresses[it.name] for it in tables]
        for at, column in enumerate(places, 1):
            fields[at::5] = column
        self._arrays, self._rows = arrays, array("Q", fields)
        self.arguments = self._rows.buffer_info()[0], len(tables)

    def factors(self) -> "array[float]":
        values = self._arrays.values if isinstance(self._arrays, Packed) else ()
        return array("f", [it.factor for it in values])

    def values(self) -> Sequence[object]:
        """With the caller's own arrays, where these are views of them, as of a memmap."""
        if isinstance(self._arrays, Packed):
            return self._arrays.values
        arrays = [each.values for each in self._arrays if each.values is not None]
        return arrays + [
            each.given
            for each in self._arrays
            if isinstance(each.given, np.ndarray)
            and each.given is not each.values
            and np.may_share_memory(each.given, each.values)
        ]

    @classmethod
    def of_queries(cls, catalog: Catalog, queries: Queries, timeout: float | None) -> "Request":
        return cls._of(catalog, queries, timeout, Arrays.of_query)

    @classmethod
    def of_updates(
        cls, catalog: Catalog, updates: Updates, timeout: float | None = None
    ) -> "Request":
        return cls._of(
            catalog,
            updates,
            timeout,
            lambda table, rows: Arrays.of_update(table.name, table.dim, rows),
        )

    @classmethod
    def _of(
        cls,
        catalog: Catalog,
        given: Mapping[Any, Any] | Packed,
        timeout: float | None,
        convert: Callable[[Table, Any], Arrays],
    ) -> "Request":
        if isinstance(given, Packed):
            tables = catalog.find_named(tuple(given.tables), timeout)
            return cls(catalog, tables, list(zip(given.counts)), given, given.places())
        if not isinstance(given, Mapping):
            raise InvalidArgument(f"expected a dict keyed by table, not {type(given).__name__}")
        tables = catalog.find_all(given, timeout)
        arrays = list(map(convert, tables, given.values()))
        shapes = [() if each.keys is None else each.keys.shape for each in arrays]
        places = zip(*map(Arrays.places, arrays), strict=True)
        return cls(catalog, tables, shapes, arrays, places)
