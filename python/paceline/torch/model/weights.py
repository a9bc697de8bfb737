"""All that a model has of its job, and how that differs from what it was given."""

from collections.abc import Collection, Mapping

import paceline
from paceline._conditions import Atom
from paceline._kept import Reader
from paceline._packed import Packed
from paceline.torch.model.dense import Dense
from paceline.torch.model.entries import Entries
from paceline.torch.model.inventory import Inventory, require_apart
from paceline.torch.tables.intercept import outside_modes, plain
from paceline.torch.tables.rows import Rows, Source


class Weights:
    """Dense tables, entries and rows together."""

    def __init__(self, inventory: Inventory) -> None:
        self.dense, self.entries = Dense(inventory), Entries(inventory.entries)
        self.rows: list[Rows] = []
        self._inventory = inventory

    def connect(self, source: Source, stored: Mapping[str, paceline.TableInfo]) -> None:
        self.rows = [weight.rows for weight in self._inventory.take_over()]
        for rows in self.rows:
            rows.connect(source, stored)

    def load(self, reader: Reader, keep_changes: bool = False, quietly: bool = False) -> None:
        """Of one version. Rows are read from that when they are needed."""
        self.load_dense(reader, self.dense.names, keep_changes, quietly)
        self.forget_rows()

    def load_dense(
        self, reader: Reader, names: Collection[str], keep_changes: bool, quietly: bool
    ) -> None:
        """Those tables, and the entries."""
        changed = self.dense.changed(names) if keep_changes else []
        names = [name for name in names if name not in changed]
        read = reader.read(Packed.dense(names))
        self.dense.load(read, names, quietly, self.dense.same_in(read, names))
        with plain(), outside_modes():
            changed = self.entries.changed()
            if not keep_changes:
                self.entries.forget(changed)
            self.entries.load(reader, keep=changed if keep_changes else ())

    def forget_rows(self) -> None:
        for rows in self.rows:
            rows.forget()

    def changed(self, dense: Collection[str]) -> list[str]:
        """The names of all that differs, of the dense tables only among these."""
        with plain():
            tables = [it for rows in self.rows if not rows.is_remote for it in rows.changes()]
            return [*self.dense.changed(dense), *self.entries.changed(), *tables]

    def changes(self) -> list[Atom]:
        wholes = {str(it): it.whole.values for it in self.rows if it.whole is not None}
        with plain():
            require_apart(self.dense.parameters | wholes, trained=wholes)
            atoms = self.dense.atoms(self.dense.changed(self.dense.names))
            atoms += self.entries.atoms(self.entries.changed())
            for rows in self.rows:
                changed = rows.changes().items()
                atoms += ((name, (ids.numpy(), new.numpy())) for name, (ids, new) in changed)
        return atoms
