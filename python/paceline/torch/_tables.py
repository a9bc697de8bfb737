"""The sparse tables behind one embedding or collection, wherever their rows are."""

from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Any, Protocol

import numpy as np
import torch
from torch import Tensor

import paceline
from paceline._errors import Error, InvalidArgument
from paceline._options import Initializer, Optimizer
from paceline._packed import Keys, Packed
from paceline.torch._given import Given
from paceline.torch._lookups import Lookup, pack_ids
from paceline.torch._transfer import Floats

Rows = tuple[Tensor, Tensor]  # Ids and their rows, on the host.
EditedRows = tuple[Tensor, Tensor, Tensor]  # Ids, with their rows as read and as they are now.
_PIECE_FLOATS = 2**24


class WithoutRows(OrderedDict[str, Any]):
    """A destination for state_dict() in which collections put nothing."""


class Source(Protocol):
    """A running job."""

    def foretold(self, lookup: Lookup, trained: bool) -> list[Tensor] | None: ...

    def rows(self, ids: Packed, to_compute: bool) -> Mapping[Any, Floats]:
        """Rows that are only to compute with may be a preview."""

    def written_ids(self, tables: Iterable[str]) -> dict[str, Keys]: ...

    def follow_once(self) -> None: ...


@dataclass
class Tables:
    """Rows come from `held` if it has them, and otherwise from `source`."""

    dims: dict[str, int]
    init: Initializer | None  # None if it is one that the servers cannot draw.
    count: int | None = None  # Of a converted embedding, whose ids are below it.
    optimizer: Optimizer | None = None
    options: dict[str, Any] = field(default_factory=dict)  # For Worker.sparse.
    held: dict[str, Rows] = field(default_factory=dict)  # In order of id.
    source: Source | None = None
    loaded: bool = False  # It may run with no source.
    inits: dict[str, Initializer] = field(default_factory=dict)  # The job's, which come first.
    given: Given | None = None  # They come before `held`, in a job that they start.

    def __getstate__(self) -> dict[str, Any]:
        if self.source is None:
            return vars(self)
        return {
            **vars(self),
            "held": self.contents(),
            "source": None,
            "loaded": True,
            "given": None,
        }

    @property
    def only(self) -> str:
        (name,) = self.dims
        return name

    def rename(self, name: str) -> None:
        """A converted embedding's table is named when its model meets a job."""
        old = self.only
        named: list[dict[str, Any]] = [self.dims, self.held, self.inits]
        for by_table in named:
            if old in by_table:
                by_table[name] = by_table.pop(old)

    def connect(self, source: Source, stored: Mapping[str, paceline.TableInfo]) -> None:
        self.source, self.held = source, {}
        self.inits = {name: stored[name].init for name in self.dims}

    def hold(self, table: str, ids: Tensor, rows: Tensor) -> None:
        if rows.shape != (len(ids), self.dims[table]):
            raise InvalidArgument(
                f"table '{table}' needs rows of shape {(len(ids), self.dims[table])}, "
                f"not {tuple(rows.shape)}"
            )
        ids, order = torch.from_numpy(pack_ids([table], [ids]).keys).sort(stable=True)
        self.held[table] = ids, rows.detach().to("cpu", torch.float32)[order]

    def given_rows(self, first: int = 0) -> Iterator[tuple[Any, Any]]:
        for ids, rows in self.given.take(self.only, first, self.count or 0) if self.given else ():
            yield ids.numpy(), rows.numpy()

    def hold_given(self, first: int = 0) -> None:
        """Only those from id `first` on count."""
        if self.given and self.source is None:
            parts = [self.contents()[self.only]]
            if first < (self.count or 0):
                parts += self.given.take(self.only, first, self.count or 0)
            self.hold_last(parts)
            self.given = None

    def hold_last(self, parts: Iterable[Rows]) -> None:
        """Of an id that is in several, the last row counts."""
        ids, rows = map(torch.cat, zip(*parts, strict=True))
        _, from_end = np.unique(ids.numpy()[::-1], return_index=True)
        places = torch.from_numpy(len(ids) - 1 - from_end)
        self.hold(self.only, ids[places], rows[places])

    def fetch(self, ids: Packed, to_compute: bool = False) -> Mapping[Any, Floats]:
        if self.source is None and not self.loaded:
            raise Error(
                "pass the model to paceline.torch.Optimizer, attach or load before running it"
            )
        if self.source is not None and not self.held:
            return self.source.rows(ids, to_compute)
        return {
            table: self.source.rows(Packed.of([table], [keys]), to_compute)[table]
            if self.source and table not in self.held
            else self.local(table, keys)
            for table, keys in ids.by_table().items()
        }

    def fetch_many(self, table: str, ids: Tensor) -> Tensor:
        rows = torch.empty(len(ids), self.dims[table])
        for piece in pieces(*rows.shape):
            rows[piece] = torch.from_numpy(self.fetch(pack_ids([table], [ids[piece]]))[table])
        return rows

    def contents(self) -> dict[str, Rows]:
        """Every row that may differ from its initial value."""
        remote = [table for table in self.dims if table not in self.held]
        found = {it: (ids, self.fetch_many(it, ids)) for it, ids in self._written(remote).items()}
        return {
            table: self.held.get(table)
            or found.get(table)
            or (torch.empty(0, dtype=torch.int64), torch.empty(0, dim))
            for table, dim in self.dims.items()
        }

    def contents_of(self, table: str) -> Rows:
        return replace(self, dims={table: self.dims[table]}).contents()[table]

    def take_init(self, table: str, init: Initializer) -> None:
        if self.source is None:
            self.inits[table] = init
        elif init != self.inits[table]:
            raise InvalidArgument(
                f"new ids of '{table}' start from {init} in this state_dict(), and from "
                f"{self.inits[table]} in the job. Load it before making a new job's optimizer, or "
                "delete its .init to keep the job's"
            )

    def copy_rows_of(self, other: "Tables") -> None:
        """For the state_dict() of a table that is too large to be one tensor."""
        if other is self:
            return
        if self.source is None:  # The name seeds the initial rows.
            self.rename(other.only)
            self.init, self.inits = other.init, dict(other.inits)
        other.hold_given()
        self.hold(self.only, *other.contents()[other.only])
        self.loaded, self.given = True, None

    def starting_rows(self, table: str) -> Iterator[tuple[Any, Any]]:
        ids, rows = self.held[table]
        for piece in pieces(*rows.shape):
            yield ids[piece].numpy(), rows[piece].numpy()

    def edits(self) -> dict[str, EditedRows]:
        """What makes the job's tables equal the held ones."""
        if not self.held or self.source is None:
            return {}
        found, in_job = {}, replace(self, held={})
        for table, written in self._written(list(self.held)).items():
            ids = torch.unique(torch.cat([written, self.held[table][0]]))
            old, new = (
                in_job.fetch_many(table, ids),
                torch.from_numpy(self.local(table, ids.numpy())),
            )
            if (differs := (old != new).any(1)).any():
                found[table] = ids[differs], old[differs], new[differs]
        return found

    def initializer(self, table: str) -> Initializer:
        init = self.inits.get(table, self.init)
        if init is None:
            raise InvalidArgument(
                f"{table} is on the meta device, which keeps no initial values. Call nn.init on it "
                "after convert, or write convert(model, init=paceline.Normal(1)) for PyTorch's"
            )
        return init

    def local(self, table: str, keys: Keys) -> Floats:
        rows = paceline.initial_rows(table, self.dims[table], self.initializer(table), keys)
        if table in self.held and len(self.held[table][0]):
            known, values = (each.numpy() for each in self.held[table])
            places = np.searchsorted(known, keys, side="right") - 1
            found = known[places] == keys
            rows[found] = values[places[found]]
        return rows

    def _written(self, tables: list[str]) -> dict[str, Tensor]:
        keys = self.source.written_ids(tables) if self.source and tables else {}
        return {table: torch.from_numpy(np.sort(each)) for table, each in keys.items()}


def pieces(rows: int, dim: int) -> Iterator[slice]:
    """Of a size that one read or upload may have."""
    step = max(_PIECE_FLOATS // dim, 1)
    return (slice(start, min(start + step, rows)) for start in range(0, rows, step))
