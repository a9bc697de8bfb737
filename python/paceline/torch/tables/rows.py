"""What this process has of the sparse tables behind one embedding or collection."""

from collections import OrderedDict
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any, NoReturn, Protocol

import numpy as np
import torch
from torch import Tensor

import paceline
from paceline._errors import Error, InvalidArgument
from paceline._options import Constant, Initializer
from paceline._packed import Keys, Packed
from paceline.torch.tables.devices import (
    Floats,
    Kind,
    arrays_on_host,
    moved_like,
    on_host,
    same,
    to_devices,
    to_host,
    unequal,
)
from paceline.torch.tables.given import Given
from paceline.torch.tables.intercept import outside_modes
from paceline.torch.tables.listed import Listed, Piece, read_in_pieces
from paceline.torch.tables.old_copies import Copy, OldCopies

if TYPE_CHECKING:
    from paceline.torch.tables.gradient import Part
    from paceline.torch.tables.lookups import Lookup
    from paceline.torch.tables.pooling import Found
    from paceline.torch.tables.portable import Index

MAX_WHOLE = 2**28  # The most weights of a table that is read whole, if no worker ever held it.


class WithoutRows(OrderedDict[str, Any]):
    """A destination for state_dict() in which collections put nothing."""


class Source(Protocol):
    """A running job."""

    batch: object | None  # Stands for the batch in hand, if there is one.
    shards: int  # It only makes reads and pushes quicker.

    @property
    def is_in_step(self) -> bool: ...

    @property
    def is_editing(self) -> bool: ...

    @property
    def is_copying(self) -> bool:
        """Whether a state_dict() is being made."""

    def look_up(self, lookup: "Lookup") -> list["Found"]: ...

    def reading(self) -> AbstractContextManager[Any]:
        """Gives a saved version, with read() and keys(). Outside a step it is the model's."""


@dataclass
class Whole:
    """Every row of a table, in the model's type and on its device. The script may change them."""

    values: Tensor
    as_read: Tensor

    def changes(self) -> Listed | None:
        if same(self.values, self.as_read):
            return None
        before = moved_like(self.as_read.to(self.values.dtype), self.values)
        ids = unequal(self.values, before).any(1).nonzero().flatten()
        return Listed(*on_host([ids, self.values[ids].float()])) if len(ids) else None


class Countless:
    """A collection's number of rows. nn.init asks for it even where it uses only the width."""

    def _refuse(self, *_: object) -> NoReturn:
        raise InvalidArgument(
            "a collection has a row for every id, so it has no number of rows, which xavier and "
            'mode="fan_out" go by. Leave this parameter out, and give the collection an init=, '
            "such as paceline.Normal(0.01)"
        )

    def __mul__(self, _: object) -> "Countless":
        return self

    __index__ = __float__ = __add__ = __radd__ = __rmul__ = __rfloordiv__ = _refuse
    __truediv__ = __rtruediv__ = __pow__ = __lt__ = __gt__ = _refuse


@dataclass(eq=False)
class Rows:
    """A lookup takes its rows from `whole` or `held` if they are here, and else from `source`."""

    dims: dict[str, int]
    init: Initializer | None  # None if nobody has said how the servers should draw rows.
    count: int | None = None  # Of a converted embedding, whose ids are below it.
    given: Given | None = None  # They replace `held`, in a job that they start.
    set_ids: frozenset[int] = frozenset()  # But not these, which the script has set since.
    first_given: Given | None = None  # It outlasts a load, until the model meets a job.
    draw: int = 0  # Until a job has named the table: the same in its copies, and in no other.
    checksums: dict[str, int] = field(default_factory=dict)  # Of a collection's values=.
    was_whole: bool = False  # The model has brought a row for every id.
    inits: dict[str, Initializer] = field(default_factory=dict)  # The job's, which come first.
    held: dict[str, Listed] = field(default_factory=dict)
    is_loaded: bool = False  # It may run with no source.
    is_excluded: bool = False  # It is stored as sparse, but the script uses it as a dense one.
    source: Source | None = None
    whole: Whole | None = None
    held_as_read: dict[str, Listed] = field(default_factory=dict)  # What the job has of `held`.
    gradient: list["Part"] = field(default_factory=list)
    old_copies: OldCopies = field(default_factory=OldCopies)
    index: "Index | None" = None  # While it is exported to ONNX.

    def __str__(self) -> str:
        return ", ".join(self.dims)

    def __getstate__(self) -> dict[str, Any]:
        """A copy keeps the rows as they are now, and is not connected."""
        copy = replace(self, source=None, whole=None, held_as_read={}, gradient=[])
        copy.old_copies = OldCopies()
        if self.source is not None:
            copy.held, copy.is_loaded, copy.given = self.contents(), True, None
        return vars(copy)

    @property
    def only(self) -> str:
        (name,) = self.dims
        return name

    @property
    def shape(self) -> tuple[int, int]:
        """A collection counts as one row, since nn.init skips a tensor that has none."""
        return 1 if self.count is None else self.count, max(self.dims.values(), default=0)

    def size(self, side: int) -> int | Countless:
        if side in (0, -2):
            return Countless() if self.count is None else self.count
        if len(set(self.dims.values())) > 1:
            raise InvalidArgument(
                f"{self} differ in width. Leave this parameter out, and give the collection an "
                "init= to say how its rows are drawn"
            )
        return self.shape[side]

    @property
    def has_values(self) -> bool:
        return self.source is not None or self.is_loaded

    @property
    def can_be_whole(self) -> bool:
        fits = self.was_whole or self.shape[0] * self.shape[1] <= MAX_WHOLE
        return self.count is not None and fits and self.has_values

    @property
    def is_random(self) -> bool:
        """Of a converted embedding: whether its name matters to its initial rows."""
        return not isinstance(self.inits.get(self.only, self.init), Constant | None)

    @property
    def holds_all(self) -> bool:
        return any(len(it.ids) == self.count for it in self.held.values())

    @property
    def is_remote(self) -> bool:
        return self.source is not None and self.whole is None and not self.held

    @property
    def is_in_step(self) -> bool:
        return self.source is not None and self.source.is_in_step

    def require_outside_step(self) -> None:
        if self.is_in_step:
            raise InvalidArgument(
                f"within a batch, and between those of one step, {self} can only be looked up: by "
                "its module, embedding(), embedding_bag(), weight[ids] or index_select(0, ids). "
                "Write a slice or one id as a tensor of ids, and give jagged ids to the module. "
                "For a penalty on all rows or a tied output layer, keep the table dense with "
                "convert(model, exclude=[...]). To read or copy it, do so after the step, or in "
                "`with optimizer.paused():`"
            )

    def rename(self, name: str) -> None:
        """A converted embedding's table is named when its model meets a job."""
        old = self.only
        named: list[dict[str, Any]] = [self.dims, self.held, self.inits, self.held_as_read]
        for by_table in named:
            if old in by_table:
                by_table[name] = by_table.pop(old)

    def connect(self, source: Source, stored: Mapping[str, paceline.TableInfo]) -> None:
        self.source, self.given, self.first_given, self.gradient = source, None, None, []
        self.inits = {name: stored[name].init for name in self.dims}
        self.forget()

    def forget(self) -> None:
        """The rows are the job's again."""
        copy = None if self.whole is None else Copy.of(self.whole.values)
        self.whole, self.held, self.held_as_read, self.draw = None, {}, {}, 0
        self.old_copies.let_go()
        if copy is not None:  # Only now can nobody but the script have kept it.
            self.old_copies.add(copy)

    def initializer(self, table: str) -> Initializer:
        init = self.inits.get(table, self.init)
        if init is None:
            raise InvalidArgument(
                f"{table} is on the meta device, which keeps no initial values. Call nn.init on it "
                "after convert, or write convert(model, init=paceline.Normal(1)) for PyTorch's"
            )
        return init

    # Reading.

    def read(self, ids: Packed) -> dict[str, Floats]:
        """For a lookup in tables of which some are here."""
        if not self.has_values:
            raise Error(
                "pass the model to paceline.torch.Optimizer, attach or load before running it"
            )
        return {table: self.at(table, keys) for table, keys in ids.by_table().items()}

    def at(self, table: str, keys: Keys) -> Floats:
        if self.whole is not None:
            values = self.whole.values
            return to_host([values[moved_like(torch.from_numpy(keys), values)]])[0]
        if self.source is None or table in self.held:
            listed = self.held.get(table) or Listed.empty(self.dims[table])
            return listed.at(keys, table, self.initializer(table))
        with self.source.reading() as version:
            return read_in_pieces(version, table, self.dims[table], keys).numpy()

    def whole_values(self, kind: Kind) -> Tensor:
        """They stay until the model moves to another version, so changes to them are found."""
        if not self.can_be_whole:
            raise InvalidArgument(
                f"the rows of {self} cannot be used as one tensor. For a penalty, use the "
                "optimizer's weight_decay or the rows that you look up, and leave this parameter "
                "out. Set starting values before making the optimizer, and later ones with "
                "load_state_dict() or worker.assign"
            )
        self.require_outside_step()
        with self._reading(), outside_modes():
            whole, held = self.whole, self.held
            if whole is None:
                as_read = self.whole_copy(kind)
                whole = Whole(as_read.clone(), as_read)
            if self.held is held:  # Or another thread's call has moved a served model on.
                self.whole = whole
            return whole.values.detach()

    def whole_copy(self, kind: Kind) -> Tensor:
        with self._reading(), outside_modes():
            if self.whole is not None:
                return self.whole.values.clone()
            values = torch.from_numpy(self.at(self.only, np.arange(self.shape[0])))
            return to_devices([values], [kind])[0]

    def contents(self) -> dict[str, Listed]:
        """Every row that may differ from its initial value, with the script's changes."""
        with self._reading():
            found = {table: self.held.get(table) or self._written(table) for table in self.dims}
            if self.whole is not None and (changed := self.whole.changes()):
                found[self.only] = Listed.joined([found[self.only], changed])
        return found

    def starting_pieces(self, table: str, first: int | None = None) -> Iterator[Piece]:
        """What starts a new job, from id `first` on. Of an id that comes twice, the last counts."""
        listed = self.contents()[table]
        if self.is_loaded and self.holds_all:  # Rows that are as drawn stay unborn, for min_count.
            none = Listed.empty(self.dims[table])
            listed = listed.changes_since(none, table, self.initializer(table))
        ids, values = listed
        kept = slice(None) if first is None else ids >= first
        yield from Listed(ids[kept], values[kept]).pieces()
        for ids, values in self._take_given(table, first or 0):
            yield ids.numpy(), values.numpy()

    def checksum_of_values(self, table: str) -> int:
        """Of the script's values=, even if a load has replaced them. It is 0 for no rows."""
        if self.first_given and self.first_given.has_checksum:
            return self.first_given.checksum(table, self.shape[0])
        if self.given:
            return self.given.checksum(table, self.shape[0])
        return self.checksums.get(table, 0)

    # Changing.

    def hold(self, table: str, ids: Tensor, values: Tensor) -> None:
        """The table then has these rows, and for other ids its initial ones."""
        if values.shape != (len(ids), self.dims[table]):
            raise InvalidArgument(
                f"table '{table}' needs rows of shape {(len(ids), self.dims[table])}, "
                f"not {tuple(values.shape)}"
            )
        self.require_outside_step()
        with self._reading(), outside_modes():
            if self.source is not None and table not in self.held_as_read:
                self.held_as_read[table] = self._written(table)
            keys = torch.from_numpy(Packed.of([table], arrays_on_host([ids])).keys)
            self.held[table] = Listed.joined([(keys, torch.from_numpy(to_host([values])[0]))])
            self.whole = None

    def set_row(self, key: int, values: Tensor) -> Tensor:
        """Before any job. Gives a view of the row."""
        listed = self.contents()[self.only]
        row = listed.ids.new_tensor([key]), values.detach().float()[None]
        self.held[self.only] = Listed.joined([listed, row])
        self.set_ids |= {key}
        return self.held[self.only].row(key)

    def hold_given(self, first: int = 0) -> None:
        """Only those from id `first` on count."""
        if self.given and self.source is None:
            parts: list[tuple[Tensor, Tensor]] = [self.contents()[self.only]]
            if first < self.shape[0]:
                parts += self._take_given(self.only, first)
            self.held[self.only], self.given = Listed.joined(parts), None

    def take_init(self, table: str, init: Initializer) -> None:
        if self.source is None:
            self.inits[table] = init
        elif init != self.inits[table]:
            raise InvalidArgument(
                f"new ids of '{table}' start from {init} in this state_dict(), and from "
                f"{self.inits[table]} in the job. Load it before making a new job's optimizer, or "
                "delete its .init to keep the job's"
            )

    def load(self, other: "Rows") -> None:
        """From the state_dict() of a table that is too large to be one tensor."""
        if other is self:
            return
        if self.source is None:  # The name seeds the initial rows.
            self.rename(other.only)
        elif other.is_random and other.only != self.only and not other.holds_all:
            raise InvalidArgument(
                f"'{self}' cannot become a copy of '{other}', since a table's name seeds its "
                "untrained rows. Start both from a constant"
            )
        self.take_init(self.only, other.initializer(other.only))
        other.hold_given()
        self.hold(self.only, *other.contents()[other.only])
        self.is_loaded, self.given = True, None
        self.draw = 0 if other.source else other.draw

    def load_whole(self, values: Tensor) -> None:
        """Before any job, so the name that seeds the initial rows is not known yet."""
        self.init = self.inits.get(self.only, self.init) or paceline.Constant()
        every = Listed(torch.arange(len(values)), torch.tensor(to_host([values])[0], device="cpu"))
        self.held, self.is_loaded, self.given = {self.only: every}, True, None
        self.draw = 0

    def changes(self) -> dict[str, Listed]:
        """The rows that differ from the version that they were read at."""
        if self.whole is not None:
            return dict.fromkeys(self.dims, changed) if (changed := self.whole.changes()) else {}
        found = {
            table: self.held[table].changes_since(before, table, self.initializer(table))
            for table, before in self.held_as_read.items()
        }
        return {table: changed for table, changed in found.items() if len(changed.ids)}

    def _take_given(self, table: str, first: int) -> Iterator[tuple[Tensor, Tensor]]:
        for ids, values in self.given.take(table, first, self.shape[0]) if self.given else ():
            kept = ~torch.isin(ids, ids.new_tensor(list(self.set_ids))) if self.set_ids else ...
            yield ids[kept], values[kept]

    def _reading(self) -> AbstractContextManager[Any]:
        return nullcontext() if self.source is None else self.source.reading()

    def _written(self, table: str) -> Listed:
        if self.source is None:
            return Listed.empty(self.dims[table])
        with self.source.reading() as version:
            return Listed.read(version, table, self.dims[table])
