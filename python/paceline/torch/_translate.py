"""Finds the servers' equivalent of a PyTorch optimizer."""

from collections.abc import Mapping
from typing import Any

import torch

from paceline._errors import InvalidArgument
from paceline._options import SGD, Adagrad, Adam, Optimizer

# Each changes the formula when it is set.
_UNSUPPORTED = ("momentum", "nesterov", "lr_decay", "amsgrad", "maximize", "decoupled_weight_decay")


def require_unstepped(optimizer: torch.optim.Optimizer) -> None:
    if any(state.get("step") for state in optimizer.state.values()):
        raise InvalidArgument(
            "the optimizer has taken steps, and the servers cannot take over its state: use a new "
            "one. A job keeps its own state, also in its checkpoints"
        )


def translate(kind: type, group: Mapping[str, Any], lr: float, age_aware: bool) -> Optimizer:
    """Raises ValueError rather than train with another formula than the one asked for."""
    if kind not in (torch.optim.SGD, torch.optim.Adagrad, torch.optim.Adam):
        raise InvalidArgument(f"the servers run SGD, Adagrad and Adam, but not {kind.__name__}")
    for option in _UNSUPPORTED:
        if group.get(option):
            raise InvalidArgument(f"the servers' {kind.__name__} has no option {option}")
    shared: dict[str, Any] = {"weight_decay": group["weight_decay"], "age_aware": age_aware}
    if kind is torch.optim.SGD:
        return SGD(lr, **shared)
    if kind is torch.optim.Adam:
        return Adam(lr, group["betas"], group["eps"], **shared)
    start = group["initial_accumulator_value"]
    return Adagrad(lr, eps=group["eps"], initial_accumulator_value=start, **shared)
