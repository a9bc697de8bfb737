"""Fits a model that only reads to a running job, and notices when the job's model changes."""

from collections.abc import Mapping

from torch import nn

import paceline
from paceline._errors import InvalidArgument
from paceline._kept import Kept, Reader
from paceline.torch.model.fit import Misfit, compare, leave_out
from paceline.torch.model.inventory import take_inventory
from paceline.torch.model.stored import DESCRIPTION, TABLE, Description, Stored
from paceline.torch.state.start import require_started


class Watch:
    def __init__(
        self, model: nn.Module, stored: Stored, names: Mapping[str, str], strict: bool
    ) -> None:
        require_started(stored, "the job")
        self.inventory, self._strict = take_inventory(model, stored, names, {}), strict
        misfit = compare(self.inventory, stored)
        needed = [name for name in misfit.missing if name in self.inventory.without_rows()]
        Misfit(needed, [], misfit.mismatched).refuse(
            "the job", "Use the model that it trains, or an export and load(strict=False)"
        )
        if strict:
            misfit.refuse("the job", "With strict=False, the model takes what the job has of it")
        self.skipped = misfit.report("the job")
        leave_out(self.inventory, misfit.missing, stored)
        self._tables = [stored.tables[name] for name in self.inventory.tables()]
        self._fitted, self._kept = stored.model, Kept(TABLE)

    def tables(self) -> list[str]:
        return [*self.inventory.tables(), *([TABLE] if self._fitted else [])]

    def require_same_model(self, version: Reader) -> None:
        if self._fitted is None:
            return
        if not (found := self._kept.read(version, [DESCRIPTION])):
            raise InvalidArgument("the job no longer holds a whole model")
        latest = Description.decode(found[DESCRIPTION])
        then, now = (each.tables | each.entries for each in (self._fitted, latest))
        changed = {name for name, _ in then.items() ^ now.items()}
        if not self._strict:
            used = {*self.inventory.tables(), *self.inventory.entries}
            changed &= used.union(self.skipped.missing_keys)
        if changed:
            raise InvalidArgument(
                f"the job now trains another model, which differs in {sorted(changed)}"
            )

    def require_same_tables(self, version: paceline.Model) -> None:
        for then in self._tables:
            now = version.table(then.name)
            if (now.dim, now.size) != (then.dim, then.size):
                raise InvalidArgument(f"the job's table '{then.name}' now has another shape")
