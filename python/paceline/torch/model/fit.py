"""Compares a model with the one that is stored, as load_state_dict() does."""

import logging
from dataclasses import dataclass, field
from typing import NamedTuple

from paceline._errors import InvalidArgument
from paceline._stored_model import Shape, Stored, size_of
from paceline.torch.model.encoding import decode
from paceline.torch.model.entries import values_of
from paceline.torch.model.inventory import Inventory
from paceline.torch.model.slots import Slot


class Skipped(NamedTuple):
    """What strict=False has let pass, by stored name."""

    missing_keys: list[str]  # Only the model has them.
    unexpected_keys: list[str]  # The model lacks them.
    mismatched_keys: list[str]  # Of another shape.


@dataclass
class Misfit:
    missing: list[str] = field(default_factory=list)
    unexpected: list[str] = field(default_factory=list)
    mismatched: dict[str, str] = field(default_factory=dict)  # With both shapes in words.
    grown: dict[str, int] = field(default_factory=dict)  # Embeddings among those: their old rows.

    def __bool__(self) -> bool:
        return bool(self.missing or self.unexpected or self.mismatched)

    def describe(self, holder: str) -> str:
        parts = [f"{name} does not fit {holder}: {it}" for name, it in self.mismatched.items()]
        parts += [f"{holder} has no tables for {self.missing}"] * bool(self.missing)
        parts += [f"the model lacks {self.unexpected} of {holder}"] * bool(self.unexpected)
        return "; ".join(parts)

    def refuse(self, holder: str, advice: str) -> None:
        if self:
            raise InvalidArgument(f"{self.describe(holder)}. {advice}")

    def report(self, holder: str) -> Skipped:
        if self:
            grown = [f"; {name} takes its first {rows} rows" for name, rows in self.grown.items()]
            text = self.describe(holder) + "".join(grown)
            logging.getLogger("paceline").warning("strict=False: %s", text)
        return Skipped(self.missing, self.unexpected, list(self.mismatched))


def compare(inventory: Inventory, stored: Stored, takes_left: bool = False) -> Misfit:
    """What an earlier model has left counts as missing. It must fit, too, if `takes_left`."""
    ours, theirs, misfit = inventory.describe(), stored.model, Misfit()
    shapes, entries = ours.tables | ours.entries, stored.held_entries
    if theirs:
        misfit.unexpected = [name for name in theirs.tables | theirs.entries if name not in shapes]
        misfit.missing += inventory.unkept
    for name, shape in shapes.items():
        found: Shape
        if theirs and name not in theirs.tables and name not in theirs.entries:
            misfit.missing.append(name)
            if not takes_left or (name not in entries and name not in stored.tables):
                continue
        if name in entries:
            found = entries[name]
            if None not in (found, shape) and found != shape and _changes_size(name, stored):
                continue
        elif name not in stored.tables:
            # Before 0.3.0, entries that float32 would spoil stayed in each process.
            misfit.missing += [name] if theirs or name in ours.tables else []
            continue
        else:
            found = _stored_shape(name, shape, inventory, stored, misfit)
        if found != shape:
            misfit.mismatched[name] = f"it has {_words(shape)}, not {_words(found)}"
    return misfit


def _stored_shape(
    name: str, shape: Shape, inventory: Inventory, stored: Stored, misfit: Misfit
) -> Shape:
    """Of a table, with the model's `shape` for what is not known. Notes growth in `misfit`."""
    table, converted = stored.tables[name], inventory.converted.get(name)
    if table.dim:
        rows = stored.rows(name, converted.is_uploaded) if converted else None
        if not (converted and shape and shape[1] == table.dim):
            return rows, table.dim
        misfit.grown |= {name: rows} if rows and rows < converted.weight.shape[0] else {}
        return rows or max(converted.weight.shape[0], stored.least_rows(name)), table.dim
    if converted:
        misfit.mismatched[name] = "it is stored dense, so make it on the CPU"
    if (found := stored.shape(name)) is not None:
        return found
    return shape if size_of(shape) == table.size else (table.size,)


def leave_out(inventory: Inventory, names: list[str], stored: Stored) -> None:
    """Readies the inventory of a model that only reads."""
    for name, entry in list(inventory.entries.items()):
        if name not in stored.entries:
            del inventory.entries[name]
            if name in stored.tables and isinstance(entry, Slot):
                inventory.buffers[name] = entry
    for name in names:
        for kind in (inventory.parameters, inventory.buffers, inventory.entries):
            kind.pop(name, None)
        inventory.converted.pop(name, None)


def _changes_size(entry: str, stored: Stored) -> bool:
    value = decode(values_of(stored.reader, [entry])[entry])
    return bool(value.shape != stored.held_entries[entry])


def _words(shape: Shape) -> str:
    if shape is None:
        return "extra state"
    return f"rows of {shape[1]}" if None in shape else f"shape {shape}"
