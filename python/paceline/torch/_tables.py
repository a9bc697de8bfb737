"""The sparse tables behind one embedding or collection, wherever their rows are."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol

import torch
from torch import Tensor

import paceline
from paceline._errors import Error, InvalidArgument
from paceline._options import Initializer, Optimizer

Rows = tuple[Tensor, Tensor]  # Ids and their rows, on the host.
_PIECE_FLOATS = 2**24


class Source(Protocol):
    """A running job."""

    def rows(self, ids: Mapping[str, Tensor]) -> paceline.Read: ...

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

    def rename(self, name: str) -> None:
        """A converted embedding's table is named when its model meets a job."""
        (old,) = self.dims
        for by_table in (self.dims, self.held, self.inits):
            if old in by_table:
                by_table[name] = by_table.pop(old)

    def hold(self, table: str, ids: Tensor, rows: Tensor) -> None:
        if rows.shape != (len(ids), self.dims[table]):
            raise InvalidArgument(
                f"table '{table}' needs rows of shape {(len(ids), self.dims[table])}, "
                f"not {tuple(rows.shape)}"
            )
        ids, order = signed(ids).cpu().sort(stable=True)
        self.held[table] = ids, rows.detach().to("cpu", torch.float32)[order]

    def fetch(self, ids: Mapping[str, Tensor]) -> dict[str, Tensor]:
        if self.source is None and not self.loaded:
            raise Error(
                "pass the model to paceline.torch.Optimizer, attach or load before running it"
            )
        remote = {table: keys for table, keys in ids.items() if table not in self.held}
        read: Any = self.source.rows(remote) if self.source and remote else {}
        return {
            table: torch.from_numpy(read[table])
            if read and table in remote
            else self._local(table, keys)
            for table, keys in ids.items()
        }

    def fetch_many(self, table: str, ids: Tensor) -> Tensor:
        rows = torch.empty(len(ids), self.dims[table])
        for piece in self.pieces(table, len(ids)):
            rows[piece] = self.fetch({table: ids[piece]})[table]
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
            ids = torch.cat([written, self.held[table][0]]).unique()
            wanted[table] = ids, self._local(table, ids)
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

    def _local(self, table: str, ids: Tensor) -> Tensor:
        init = self.initializer(table)
        rows = torch.from_numpy(paceline.initial_rows(table, self.dims[table], init, ids.numpy()))
        known, values = self.held.get(table, (ids[:0], rows[:0]))
        if len(known):
            places = (torch.searchsorted(known, ids, right=True) - 1).clamp_(min=0)
            found = known[places] == ids
            rows[found] = values[places[found]]
        return rows

    def pieces(self, table: str, rows: int) -> Iterator[slice]:
        step = max(_PIECE_FLOATS // self.dims[table], 1)
        return (slice(start, start + step) for start in range(0, rows, step))


def signed(ids: Tensor) -> Tensor:
    if ids.dtype == torch.uint64:
        return ids.view(torch.int64)
    if ids.is_floating_point() or ids.is_complex() or ids.dtype == torch.bool:
        raise InvalidArgument(f"ids must be integers, not {ids.dtype}")
    return ids.long()
