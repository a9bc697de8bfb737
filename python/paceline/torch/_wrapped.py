"""Readies the script's own optimizers, whose parameter groups the wrapper shares."""

from collections.abc import Mapping
from typing import Any, NoReturn

import torch

from paceline._errors import Error, InvalidArgument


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
    keep_groups_on_load(inner)


def keep_groups_on_load(optimizer: torch.optim.Optimizer) -> None:
    """Loading makes new groups, but the wrapper and the wrapped must go on sharing theirs."""
    kept: list[dict[str, Any]] = []

    def before(optimizer: torch.optim.Optimizer, state: Mapping[str, Any]) -> None:
        require_unstepped(state["state"])
        kept[:] = optimizer.param_groups

    def after(optimizer: torch.optim.Optimizer) -> None:
        for group, loaded in zip(kept, optimizer.param_groups, strict=True):
            group.update(loaded)
        optimizer.param_groups = list(kept)

    optimizer.register_load_state_dict_pre_hook(before)
    optimizer.register_load_state_dict_post_hook(after)
