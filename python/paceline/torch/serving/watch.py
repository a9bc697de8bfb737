"""Fits a model that only reads to a running job, and notices when the job's model changes."""

import math
from collections.abc import Callable, Mapping

from torch import nn

import paceline
from paceline._errors import InvalidArgument
from paceline._kept import Kept, Reader
from paceline._stored_model import DESCRIPTION, TABLE, Description, Stored
from paceline.torch.model.fit import Misfit, compare, leave_out
from paceline.torch.model.inventory import take_inventory
from paceline.torch.state.start import require_started
from paceline.torch.tables.convert import convert_meta, leave_norm_to_servers


class Watch:
    def __init__(
        self, model: nn.Module, stored: Stored, names: Mapping[str, str], strict: bool
    ) -> None:
        require_started(stored, "the job")
        convert_meta(model)
        self.inventory, self._strict = take_inventory(model, stored, names, {}, strict), strict
        misfit = compare(self.inventory, stored)
        if stored.model is None and stored.tables.keys().isdisjoint(self.inventory.tables()):
            raise InvalidArgument(
                f"the job has no tables for {self.inventory.tables()}, and so nothing of this "
                "model. Try again once a trainer has made its optimizer"
            )
        needed = [name for name in misfit.missing if name in self.inventory.without_rows()]
        Misfit(needed, [], misfit.mismatched).refuse(
            "the job", "Use the model that it trains, or an export and load(strict=False)"
        )
        if strict:
            misfit.refuse("the job", "With strict=False, the model takes what the job has of it")
        self.skipped = misfit.report("the job")
        self._own = {*self.inventory.tables(), *self.inventory.entries}
        leave_out(self.inventory, misfit.missing, stored)
        self._norms = {
            name: norm
            for name, it in self.inventory.converted.items()
            if (norm := leave_norm_to_servers(model, it.weight, stored.tables[name].max_norm))
        }
        self._tables = [stored.tables[name] for name in self.inventory.tables()]
        self._is_described = stored.model is not None  # Not if it is by hand, or from before 0.3.0.
        self._fitted, self._kept = stored.model or self.inventory.describe(), Kept(TABLE)

    def tables(self) -> list[str]:
        return [*self.inventory.tables(), TABLE]

    def require_same_model(self, version: Reader) -> None:
        then, now = self._fitted, self._description_in(version)
        if now is None:
            if self._is_described:
                raise InvalidArgument("the job no longer holds a whole model")
            return
        # A name that moves between the two is kept elsewhere from then on.
        changed = {name for name, _ in then.tables.items() ^ now.tables.items()}
        changed |= {name for name, _ in then.entries.items() ^ now.entries.items()}
        if not self._strict:
            changed &= self._own
        if changed:
            raise InvalidArgument(
                f"the job now trains another model, which differs in {sorted(changed)}"
            )

    def require_same_norms(
        self, list_tables: Callable[[], Mapping[str, paceline.TableInfo]]
    ) -> None:
        """A rollback, a promotion or an operator may take away a limit that lookups rely on."""
        tables = list_tables() if self._norms else {}
        for name, norm in self._norms.items():
            if name in tables and (tables[name].max_norm or math.inf) > norm:
                raise InvalidArgument(
                    f"the model has max_norm={norm}, and the job's table '{name}' no longer keeps "
                    f"it. Run `paceline table set {name} max_norm={norm}`, and export again if you "
                    "promote. Or serve a model that has no max_norm"
                )

    def _description_in(self, version: Reader) -> Description | None:
        try:
            found = self._kept.read(version, [DESCRIPTION])
        except InvalidArgument:
            if self._is_described:
                raise
            return None  # The first trainer makes its table.
        return Description.decode(found[DESCRIPTION]) if found else None

    def require_same_tables(self, version: paceline.Model) -> None:
        for then in self._tables:
            now = version.table(then.name)
            if (now.dim, now.size) != (then.dim, then.size):
                raise InvalidArgument(f"the job's table '{then.name}' now has another shape")
