"""The sparse tables behind one embedding or collection, wherever their rows are."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol

import numpy as np
import torch
from torch import Tensor

import paceline
from paceline._errors import Error, InvalidArgument
from paceline._options import Initializer, Optimizer
from paceline.torch._lookups import Keys, Lookup, keys_of
from paceline.torch._transfer import Floats

Rows = tuple[Tensor, Tensor]  # Ids and their rows, on the host.
_PIECE_FLOATS = 2**24


class Source(Protocol):
    """A running job."""

    def foretold(self, lookup: Lookup, trained: bool) -> Tensor | None: ...

    def rows(self, keys: Mapping[str, Keys]) -> Mapping[Any, Floats]: ...

    def written_ids(self, tables: Iterable[str]) -> dict[str, Tensor]: ...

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

    def __getstate__(self) -> dict[str, Any]:
        if self.source is None:
            return vars(self)
        return {**vars(self), "held": self.contents(), "source": None, "loaded": True}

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

    def hold(self, table: str, ids: Tensor, rows: Tensor) -> None:
        if rows.shape != (len(ids), self.dims[table]):
            raise InvalidArgument(
                f"table '{table}' needs rows of shape {(len(ids), self.dims[table])}, "
                f"not {tuple(rows.shape)}"
            )
        ids, order = torch.from_numpy(keys_of(ids.cpu())).sort(stable=True)
        self.held[table] = ids, rows.detach().to("cpu", torch.float32)[order]

    def fetch(self, ids: Mapping[str, Keys]) -> dict[str, Floats]:
        if self.source is None and not self.loaded:
            raise Error(
                "pass the model to paceline.torch.Optimizer, attach or load before running it"
            )
        remote = {table: keys for table, keys in ids.items() if table not in self.held}
        read: Any = self.source.rows(remote) if self.source and remote else {}
        return {
            table: read[table] if read and table in remote else self._local(table, keys)
            for table, keys in ids.items()
        }

    def fetch_many(self, table: str, ids: Tensor) -> Tensor:
        rows = torch.empty(len(ids), self.dims[table])
        for piece in self.pieces(table, len(ids)):
            rows[piece] = torch.from_numpy(self.fetch({table: ids[piece].numpy()})[table])
        return rows

    def contents(self) -> dict[str, Rows]:
        """Every row that may differ from its initial value."""
        remote = [table for table in self.dims if table not in self.held]
        written = self.source.written_ids(remote) if self.source and remote else {}
        found = {table: (ids, self.fetch_many(table, ids)) for table, ids in written.items()}
        return {
            table: self.held.get(table)
            or found.get(table)
            or (torch.empty(0, dtype=torch.int64), torch.empty(0, dim))
            for table, dim in self.dims.items()
        }

    def copy_rows_of(self, other: "Tables") -> None:
        """For the state_dict() of a table that is too large to be one tensor."""
        if other is self:
            return
        if self.source is None:  # The name seeds the initial rows.
            self.rename(other.only)
            self.init, self.inits = other.init, dict(other.inits)
        self.hold(self.only, *other.contents()[other.only])
        self.loaded = True

    def starting_rows(self, table: str) -> Iterator[tuple[Any, Any]]:
        ids, rows = self.held[table]
        for piece in self.pieces(table, len(ids)):
            yield ids[piece].numpy(), rows[piece].numpy()

    def take_edits(self) -> dict[str, Rows]:
        """What makes the job's tables equal the held ones, which are then let go."""
        if not self.held or self.source is None:
            return {}
        wanted = {}
        for table, written in self.source.written_ids(self.held).items():
            ids = torch.unique(torch.cat([written, self.held[table][0]]))
            wanted[table] = ids, torch.from_numpy(self._local(table, ids.numpy()))
        self.held = {}
        return {
            table: (ids, rows)
            for table, (ids, rows) in wanted.items()
            if not torch.equal(self.fetch_many(table, ids), rows)
        }

    def initializer(self, table: str) -> Initializer:
        init = self.inits.get(table, self.init)
        if init is None:
            raise InvalidArgument(
                f"{table} was given initial values on the meta device, which keeps none. Call "
                "nn.init on it after convert, or write convert(model, init=paceline.Normal(std))"
            )
        return init

    def _local(self, table: str, keys: Keys) -> Floats:
        rows = paceline.initial_rows(table, self.dims[table], self.initializer(table), keys)
        if table in self.held and len(self.held[table][0]):
            known, values = (each.numpy() for each in self.held[table])
            places = np.searchsorted(known, keys, side="right") - 1
            found = known[places] == keys
            rows[found] = values[places[found]]
        return rows

    def pieces(self, table: str, rows: int) -> Iterator[slice]:
        step = max(_PIECE_FLOATS // self.dims[table], 1)
        return (slice(start, start + step) for start in range(0, rows, step))
