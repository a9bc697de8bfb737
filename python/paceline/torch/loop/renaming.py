"""Puts rates that the job has saved in proportion to those that this launch has named."""

import math
from collections.abc import Collection, Sequence
from typing import Any

from paceline.torch.loop.operator_rates import NAMED

Options = dict[str, Any]
_OF_GROUPS, _OF_SCHEDULERS = ("lr", "initial_lr"), ("base_lrs", "_last_lr")


def bases_of(groups: Sequence[Options]) -> list[Options]:
    """What each group's schedule begins from."""
    return [{key: float(it[key]) for key in ("initial_lr", NAMED) if key in it} for it in groups]


class Renaming:
    """From the bases that were `saved` to those of `groups`. Those at `kept` have no new one."""

    def __init__(
        self, saved: Sequence[Options], groups: Sequence[Options], kept: Collection[int]
    ) -> None:
        self._named: dict[int, float] = {}  # By group, where it differs.
        self._bases: dict[int, tuple[float, float]] = {}
        for at, (old, new) in enumerate(zip(saved, bases_of(groups), strict=False)):
            if old.get(NAMED, new[NAMED]) != new[NAMED]:
                self._named[at] = new[NAMED]
                if at in kept:
                    continue
                # A cycle has rates of its own, whatever the group was made with.
                if not new.get("initial_lr") or new["initial_lr"] != old.get("initial_lr"):
                    self._bases[at] = old[NAMED], new[NAMED]

    def options(self, saved: Sequence[Options]) -> list[Options]:
        return [
            {key: self._option(at, key, it) for key, it in options.items()}
            for at, options in enumerate(saved)
        ]

    def states(self, saved: Sequence[Options], own: Sequence[Options]) -> list[Options]:
        """Of a scheduler and its parts."""
        return [
            {key: self._entry(key, it, ours.get(key)) for key, it in state.items()}
            for state, ours in zip(saved, own, strict=False)
        ]

    def _option(self, at: int, key: str, saved: Any) -> Any:
        if key == NAMED:
            return self._named.get(at, saved)
        return self._rate(at, saved) if key in _OF_GROUPS else saved

    def _entry(self, key: str, saved: Any, own: Any) -> Any:
        if key in _OF_SCHEDULERS and isinstance(saved, list):
            return [self._rate(at, it) for at, it in enumerate(saved)]
        return own if key != "best" and self._has_followed(saved, own) else saved

    def _has_followed(self, saved: Any, own: Any) -> bool:
        """Whether the script has changed a setting with its rate, as in eta_min=lr / 100."""
        if isinstance(saved, list) and isinstance(own, list):
            return any(map(self._has_followed, saved, own))
        are_rates = isinstance(saved, float) and isinstance(own, float) and saved > 0
        return are_rates and any(math.isclose(self._rate(at, saved), own) for at in self._bases)

    def _rate(self, at: int, saved: Any) -> Any:
        if at not in self._bases:
            return saved
        old, new = self._bases[at]
        return saved / old * new if old else saved or new
