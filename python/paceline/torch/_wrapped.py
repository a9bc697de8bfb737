"""Readies the script's own optimizers, whose parameter groups the wrapper shares."""

from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import torch

from paceline._errors import Error, InvalidArgument

# It is kept in a group, so that it survives loading into an optimizer that is not wrapped yet.
_CLOCK = "paceline_clock"


def require_unstepped(states: Mapping[Any, Mapping[str, Any]]) -> None:
    if any(it.get("step") or it.get("momentum_buffer") is not None for it in states.values()):
        raise InvalidArgument(
            "the optimizer has taken steps, and the servers cannot take over its state: use a new "
            "one. A job keeps its own state, also in its checkpoints"
        )


def take_over(inner: torch.optim.Optimizer) -> None:
    def refuse(*_: object) -> NoReturn:
        raise Error("call step() on the paceline.torch.Optimizer, not on the optimizer in it")

    inner.state.clear()
    inner.register_step_pre_hook(refuse)


def guard_state(
    optimizer: torch.optim.Optimizer, now: Callable[[], int], check: Callable[[int, int], None]
) -> None:
    """Marks each state_dict() with the clock `now`, and has `check` judge those that are loaded."""
    kept: list[dict[str, Any]] = []

    def after_save(_: object, state: Mapping[str, Any]) -> None:
        state["param_groups"][0][_CLOCK] = now()

    def before_load(optimizer: torch.optim.Optimizer, state: Mapping[str, Any]) -> None:
        require_unstepped(state["state"])
        check(state["param_groups"][0].get(_CLOCK, 0), now())
        kept[:] = optimizer.param_groups

    def after_load(optimizer: torch.optim.Optimizer) -> None:
        """Loading makes new groups, but the wrapper and the wrapped must go on sharing theirs."""
        take_clock(optimizer.param_groups)
        for group, loaded in zip(kept, optimizer.param_groups, strict=True):
            group.update(loaded)
        optimizer.param_groups = list(kept)

    optimizer.register_state_dict_post_hook(after_save)
    optimizer.register_load_state_dict_pre_hook(before_load)
    optimizer.register_load_state_dict_post_hook(after_load)


def take_clock(groups: list[dict[str, Any]]) -> int:
    """Of the state that was loaded into these groups, or 0."""
    return int(groups[0].pop(_CLOCK, 0))
