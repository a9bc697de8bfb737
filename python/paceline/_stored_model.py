"""What a job or an export knows of the model that it holds."""

import json
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

import paceline
from paceline._errors import InvalidArgument
from paceline._kept import Kept, Reader

TABLE = "paceline.model"
DESCRIPTION = "description"  # A record's name. Its writers use it as a topic too.
_FORMAT = 1

Shape = tuple[int | None, ...] | None  # A collection has None rows, and extra state no shape.


@dataclass
class Description:
    """The model that last started on a job. Releases before 0.3.0 left none."""

    tables: dict[str, Shape] = field(default_factory=dict)
    entries: dict[str, Shape] = field(default_factory=dict)  # As they began. Some change size.
    start: list[int] = field(default_factory=list)  # Of releases up to 0.7.0.
    values: dict[str, int] = field(default_factory=dict)  # Checksums of values=, where known.
    types: dict[str, str] = field(default_factory=dict)  # Of buffers in tables, unless float32.
    # What earlier models had and this one lacks. The job still holds it.
    left_tables: dict[str, Shape] = field(default_factory=dict)
    left_entries: dict[str, Shape] = field(default_factory=dict)
    # The stored name for each other name that a trainer has used. Unknown up to release 0.8.0.
    aliases: dict[str, str] | None = None
    # Tables that were dropped, and that a start has yet to finish again. Nobody trains them.
    unfilled: list[str] = field(default_factory=list)

    @property
    def held_tables(self) -> dict[str, Shape]:
        return self.left_tables | self.tables

    @property
    def held_entries(self) -> dict[str, Shape]:
        return self.left_entries | self.entries

    def succeed(self, earlier: "Description") -> None:
        """Takes over what must not be forgotten when this replaces it."""
        own = self.tables | self.entries
        self.left_tables = {name: it for name, it in earlier.held_tables.items() if name not in own}
        self.left_entries = {
            name: it for name, it in earlier.held_entries.items() if name not in own
        }
        self.unfilled = [name for name in earlier.unfilled if name not in own]
        self.aliases = (earlier.aliases or {}) | (self.aliases or {})

    def encode(self) -> bytes:
        return json.dumps({"format": _FORMAT, **vars(self)}).encode()

    @staticmethod
    def decode(data: bytes) -> "Description":
        fields = json.loads(data)
        if fields["format"] > _FORMAT:
            raise InvalidArgument("a later release of Paceline has described this model: upgrade")
        return Description(
            tables=_shapes(fields["tables"]),
            entries=_shapes(fields["entries"]),
            start=fields["start"],
            values=fields.get("values", {}),
            types=fields.get("types", {}),
            left_tables=_shapes(fields.get("left_tables", {})),
            left_entries=_shapes(fields.get("left_entries", {})),
            aliases=fields.get("aliases"),
            unfilled=fields.get("unfilled", []),
        )


@dataclass
class _TimedReader:
    observer: paceline.Observer
    timeout: float | None

    def read(self, queries: Any, /) -> paceline.Read:
        return self.observer.read(queries, timeout=self.timeout)


@dataclass
class Stored:
    reader: Reader
    tables: Mapping[str, paceline.TableInfo]
    model: Description | None
    keys: Callable[[str], NDArray[np.uint64]] | None

    @staticmethod
    def in_copy(weights: paceline.Model) -> "Stored":
        tables = weights.tables()
        return Stored(weights, tables, _description(weights, tables), weights.keys)

    @staticmethod
    def in_job(observer: paceline.Observer, timeout: float | None = None) -> "Stored":
        def keys(table: str) -> NDArray[np.uint64]:
            with observer._snapshot_of_worker(timeout) as snapshot:
                return snapshot.keys(table, timeout=timeout)

        tables = observer.tables(timeout=timeout)
        model = _description(observer, tables, timeout=timeout)
        # A new job is about to be described, which spares a whole fleet the listing.
        is_new = model is None and not observer.read({}, timeout=timeout).clock
        return Stored(_TimedReader(observer, timeout), tables, model, None if is_new else keys)

    @property
    def unfilled(self) -> set[str]:
        return set(self.model.unfilled if self.model else ())

    @property
    def entries(self) -> dict[str, Shape]:
        return self.model.entries if self.model else {}

    @property
    def held_entries(self) -> dict[str, Shape]:
        return self.model.held_entries if self.model else {}

    def sizes(self) -> dict[str, int]:
        """As match_names takes them."""
        tables = {name: -it.dim or it.size for name, it in self.tables.items()}
        return tables | {name: size_of(shape) for name, shape in self.held_entries.items()}

    def shape(self, table: str) -> Shape:
        """Of a dense table, or None if only its size is known."""
        info = self.tables[table]
        described = self.model.held_tables.get(table) if self.model else None
        if described is not None and size_of(described) == info.size:
            return described
        return info.shape if len(info.shape) > 1 else None

    def rows(self, table: str, was_uploaded: bool) -> int | None:
        """How many a sparse table's nn.Embedding had, if that is known."""
        if self.model and (shape := self.model.held_tables.get(table)):
            return shape[0]
        info = self.tables[table]
        if (
            self.keys
            and was_uploaded
            and info.init == paceline.Constant()
            and not (info.expire_after or info.max_rows)
        ):
            keys = self.keys(table)
            if len(keys) and int(keys[-1]) == len(keys) - 1:
                return len(keys)
        return None

    def least_rows(self, table: str) -> int:
        """Of a table that a model has left with no record of its size, as up to release 0.8.0."""
        if self.keys and self.model and len(keys := self.keys(table)):
            return int(keys[-1]) + 1
        return 0


def size_of(shape: Shape) -> int:
    return 0 if shape is None else math.prod(side or 0 for side in shape)


def _description(reader: Any, tables: Mapping[str, Any], **options: Any) -> Description | None:
    found = Kept(TABLE).read(reader, [DESCRIPTION], **options) if TABLE in tables else {}
    return Description.decode(found[DESCRIPTION]) if found else None


def _shapes(listed: Mapping[str, Any]) -> dict[str, Shape]:
    return {name: None if sides is None else tuple(sides) for name, sides in listed.items()}
