"""Which weights epochs() has frozen or thawed. They go by their tables, not their names."""

import logging
from collections.abc import Mapping

from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._records import Entries
from paceline.torch.model.encoding import decode, encode
from paceline.torch.model.layout import Layout
from paceline.torch.tables.convert import plain_name

_FROZEN = "frozen tables"  # For each: whether it was when it first came to epochs(), and is now.
_FROZEN_NAMES = "frozen"  # Up to release 0.10.0: the frozen ones among named_parameters().


class Frozen:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._in_job: dict[str, list[bool]] = {}  # Also of layers that the model no longer has.
        # Until then, the script's top has chosen what is frozen, and that must not be overruled.
        self.has_followed = False

    def saved(self) -> Entries:
        saved = dict(self._in_job)
        for table, is_frozen in self._now().items():
            saved[table] = [saved.get(table, [is_frozen])[0], is_frozen]
        return {_FROZEN: encode(saved)}

    def load(self, entries: Entries) -> None:
        """A layer that is new stays as the script has it."""
        own = self._now()
        if _FROZEN in entries:
            in_job = decode(entries[_FROZEN])
        else:
            in_job = self._by_tables(decode(entries[_FROZEN_NAMES]), own)
        known = {table: it for table, it in own.items() if table in in_job}
        changed = {table: it for table, it in known.items() if it not in in_job[table]}
        if changed and not self.has_followed:
            raise _refusal(changed)
        weights = self._weights()
        for table, is_frozen in known.items():
            if is_frozen != in_job[table][1]:
                weights[table].requires_grad_(is_frozen)
        self._in_job = {table: [it, it] for table, it in own.items()} | in_job
        self.has_followed = True

    def _by_tables(self, names: list[str], own: Mapping[str, bool]) -> dict[str, list[bool]]:
        """Such a list does not tell whether an epoch has thawed a weight, or the script is new."""
        aliases = self._layout.aliases
        frozen = {aliases.get(name, name) for name in map(plain_name, names)}
        weights = self._weights()
        still = {id(it) for table, it in weights.items() if table in frozen}
        named = dict(self._layout.model.named_parameters())
        still |= {
            id(named[name]) for name in names if name in named
        }  # A collection's has no table.
        in_job = {table: [own[table], id(it) in still] for table, it in weights.items()}
        if thawed := [table for table, it in in_job.items() if it == [True, False]]:
            note = "epochs() thaws %s, as an earlier release has saved that they are not frozen"
            logging.getLogger("paceline").warning(note, thawed)
        return in_job

    def _weights(self) -> dict[str, Tensor]:
        return self._layout.parameters | self._layout.tables

    def _now(self) -> dict[str, bool]:
        return {table: not it.requires_grad for table, it in self._weights().items()}


def _refusal(changed: Mapping[str, bool]) -> InvalidArgument:
    frozen, thawed = ([it for it in changed if changed[it] == kind] for kind in (True, False))
    parts = [f"has frozen {frozen}"] * bool(frozen) + [f"has not frozen {thawed}"] * bool(thawed)
    return InvalidArgument(
        f"this script {' and '.join(parts)}, unlike the one that began these epochs(). Freeze the "
        "same above epochs() in every worker and launch. To change it from now on, call "
        "requires_grad_() at the top of each epoch, or give a new name as Optimizer(..., run=)"
    )
