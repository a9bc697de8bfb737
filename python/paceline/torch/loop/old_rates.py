"""Finds the named rate of an `lr` that a release up to 0.8.0 has saved without one."""

from typing import Any

from paceline._errors import InvalidArgument
from paceline.torch.loop.operator_rates import NAMED, OperatorRates


def name_loaded_rate(
    group: dict[str, Any],
    loaded: dict[str, Any],
    clock: int,
    operator: OperatorRates,
    name: str,
    declared: float,
) -> None:
    """It was saved before `clock`, or 0 if that is not known. `name` is a table of the group."""
    first = float(loaded.get("initial_lr") or loaded["lr"])
    if not first or first == float(group.get("initial_lr") or group[NAMED]):
        return
    change, earlier = operator.at(name, clock - 1 if clock else None), operator.earlier(name)
    if first in {declared, change.lr, *earlier}:
        group[NAMED] = first
    elif "initial_lr" not in loaded and change.lr:
        group[NAMED] = change.lr
    elif "initial_lr" not in loaded and earlier:
        raise InvalidArgument(
            "an earlier release has saved this state, and the job no longer knows which "
            f"`paceline lr` its lr of {first:g} has in it. Before loading it, set '{NAMED}' in "
            "each of its param_groups to the job's rate of that time"
        )
    elif is_above_own(group, first):
        group[NAMED] = first


def is_above_own(group: dict[str, Any], saved: float) -> bool:
    """Over a lower named rate, a saved one would multiply the operator's."""
    return saved > max(group[NAMED], float(group.get("initial_lr", 0)))
