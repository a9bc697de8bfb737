"""Declares a model's tables, and gives the rows that they start from."""

from collections.abc import Callable, Container, Iterator, Mapping
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

import paceline
from paceline._declare import Clamp, Replace, ends_of, replace_optimizers
from paceline._errors import InvalidArgument
from paceline._options import Initializer, Optimizer
from paceline.torch.model.inventory import Inventory
from paceline.torch.tables.devices import to_host
from paceline.torch.tables.listed import Listed, Piece, slices
from paceline.torch.tables.rows import MAX_WHOLE, Rows
from paceline.torch.tables.table import Table

# A weight's formula, by its table's name and what the job has of that. None leaves that as it is.
RuleOf = Callable[[str, Tensor, paceline.TableInfo | None], Optimizer | None]


class Declarer:
    """Only a table that is new takes the model's values."""

    def __init__(self, inventory: Inventory) -> None:
        self.inventory, self._sparse = inventory, inventory.sparse()
        self.filled: set[str] = set()  # The sparse tables that declare() has given all their rows.

    def declare(
        self,
        worker: paceline.Worker,
        rule_of: RuleOf,
        options: Mapping[str, Any],
        by_table: Mapping[str, Mapping[str, Any]],
        replaces: Replace,
    ) -> None:
        """All else is accepted before any optimizer is replaced, so a refusal loses no state."""
        stored = worker.tables()
        rules = self._rules(stored, rule_of, by_table)
        declare = partial(self._declare, worker, stored, by_table)
        old = {name: stored[name].optimizer for name in rules if replaces and name in stored}
        try:
            declare(rules | old, options)
        except InvalidArgument as error:
            if "cannot be declared as" not in str(error) or worker.tables() == stored:
                raise
            # Another worker has made a table at its own rate, or begun to replace the optimizers.
            return self.declare(worker, rule_of, options, by_table, replaces)
        if old:
            replace_optimizers(worker._handle, [(stored[it], rules[it]) for it in old], replaces)
            declare({it: rules[it] for it in old}, options)
        return None

    def _rules(
        self, stored: Mapping[str, paceline.TableInfo], rule_of: RuleOf, by_table: Container[str]
    ) -> dict[str, Optimizer]:
        """Of the weights to declare. One that nobody trains must still have its constraints."""

        def rule_for(name: str, weight: Tensor, own: Mapping[str, Any]) -> Optimizer | None:
            rule = rule_of(name, weight, stored.get(name))
            is_constrained = name in by_table or own.keys() & {"clamp", "max_norm"}
            return stored[name].optimizer if rule is None and is_constrained else rule

        rules = {name: rule_for(name, it, {}) for name, it in self.inventory.parameters.items()}
        for name, (weight, conversion) in self._sparse.items():
            rules[name] = conversion.optimizer or rule_for(name, weight, conversion.options)
        return {name: rule for name, rule in rules.items() if rule}

    def _declare(
        self,
        worker: paceline.Worker,
        stored: Mapping[str, paceline.TableInfo],
        by_table: Mapping[str, Mapping[str, Any]],
        rules: Mapping[str, Optimizer | None],
        options: Mapping[str, Any],
    ) -> None:
        inventory = self.inventory

        def dense(name: str, tensor: Tensor, **own: Any) -> None:
            values = None if name in stored else to_host([tensor])[0]
            worker.dense(name, tensor.numel(), shape=tensor.shape, values=values, **own)

        for name, parameter in inventory.parameters.items():
            if name in rules:
                dense(name, parameter, optimizer=rules[name], **options, **by_table.get(name, {}))
        for name, slot in inventory.buffers.items():
            is_mean = inventory.merges[name] != "sum"
            dense(name, slot.get(), optimizer=paceline.Mean() if is_mean else None)
        for name, (weight, conversion) in self._sparse.items():
            if name in rules:
                rows = self._rows_of(name)
                own = {**options, **conversion.options, **by_table.get(name, {})}
                init = (
                    stored[name].init if name in stored else self._init_of(name, own.get("clamp"))
                )
                worker.sparse(
                    name,
                    weight.shape[1] if rows is None else rows.dims[name],
                    optimizer=rules[name],
                    init=init,
                    values=None if name in stored else self._filling(name),
                    **own,
                )

    def starting_rows(
        self, name: str, written: NDArray[np.uint64], init: Initializer
    ) -> Iterator[Piece]:
        """What gives a table that is there already, and draws by `init`, the model's rows."""
        converted = self.inventory.converted.get(name)
        if converted and len(written) and int(written.max()) >= converted.weight.shape[0]:
            raise InvalidArgument(
                f"{name} has {converted.weight.shape[0]} rows, but a start that was cut off has "
                f"left one for id {written.max()}. Nothing has trained that table, so run "
                f"`paceline table drop {name}`, and start again"
            )
        if (rows := self._rows_of(name)) is None:
            yield from self._own_rows(name)
            return
        if init != self._init_of(name):
            raise InvalidArgument(
                f"the job draws new rows of {name} from {init}, and this model from "
                f"{self._init_of(name)}. Run `paceline table drop` on it, or use a new job"
            )
        for piece in slices(len(written), rows.dims[name]):  # An earlier start's rows must go.
            keys = written[piece].view(np.int64)
            yield keys, paceline.initial_rows(name, rows.dims[name], init, keys)
        yield from self._own_rows(name)

    def new_rows(self, name: str, first: int, init: Initializer) -> Iterator[Piece]:
        """The module's rows for a grown vocabulary's new ids."""
        converted, rows = self.inventory.converted[name], self._rows_of(name)
        if rows is None or rows.init not in (None, init):
            if rows is not None and converted.weight.numel() > MAX_WHOLE:
                raise InvalidArgument(f"{name} is too large for new rows other than by {init}")
            yield from converted.every_row(name, first)
        if rows is not None:  # The servers draw the others.
            yield from rows.starting_pieces(name, first)

    def starts_from_values(self, name: str) -> bool:
        """From values=, if there are any, and not from a load or the module's own weights."""
        rows = self._rows_of(name)
        return rows is not None and not rows.has_values

    def checksum_of_values(self, name: str) -> int:
        rows = self._rows_of(name)
        return 0 if rows is None else rows.checksum_of_values(name)

    def _rows_of(self, name: str) -> Rows | None:
        """None if the model has a row for every id."""
        if converted := self.inventory.converted.get(name):
            return None if converted.is_uploaded else converted.table(name).rows
        weight, _ = self._sparse[name]
        assert isinstance(weight, Table)
        return weight.rows

    def _init_of(self, name: str, clamp: Clamp | None = None) -> Initializer:
        if (rows := self._rows_of(name)) is not None:
            return rows.initializer(name)
        low, high = ends_of(clamp)  # Every id has a row, so any constant inside will do.
        return paceline.Constant(min(max(0.0, low), high))

    def _filling(self, name: str) -> Iterator[Piece]:
        """A declaration reads them to their end only if they are the ones that count."""
        yield from self._own_rows(name)
        self.filled.add(name)

    def _own_rows(self, name: str) -> Iterator[Piece]:
        rows = self._rows_of(name)
        if rows is None:
            return self.inventory.converted[name].every_row(name)
        return rows.starting_pieces(name)


def joined(pieces: Iterator[Piece]) -> Piece | None:
    """With each id once, as an assignment needs. None if there are no rows."""
    parts = [(torch.from_numpy(ids), torch.from_numpy(rows)) for ids, rows in pieces if len(ids)]
    if not parts:
        return None
    ids, rows = Listed.joined(parts)
    return ids.numpy(), rows.numpy()
