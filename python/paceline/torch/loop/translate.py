"""Finds the servers' equivalent of a PyTorch optimizer."""

from collections.abc import Mapping
from dataclasses import fields, replace
from typing import Any

import torch

from paceline._errors import InvalidArgument
from paceline._options import (
    SGD,
    Adagrad,
    Adam,
    AdamW,
    KLShampoo,
    Optimizer,
    RMSprop,
    RowWiseAdagrad,
    Shampoo,
    SparseAdam,
)
from paceline.torch import shampoo
from paceline.torch.loop.torchrec import ROW_WISE_ADAGRAD, whole_name

Group = Mapping[str, Any]

# The servers' options have PyTorch's names.
_RULES: dict[type, Any] = {
    torch.optim.SGD: SGD,
    torch.optim.Adagrad: Adagrad,
    torch.optim.Adam: Adam,
    torch.optim.AdamW: AdamW,
    torch.optim.SparseAdam: SparseAdam,
    torch.optim.RMSprop: RMSprop,
    shampoo.Shampoo: Shampoo,
    shampoo.KLShampoo: KLShampoo,
}
_OPTIONS = {
    rule: {each.name for each in fields(rule)} - {"clip"}
    for rule in (*_RULES.values(), RowWiseAdagrad)
}
_OPTIONS[SparseAdam].remove("weight_decay")
_WithBetas = Adam | SparseAdam | Shampoo
_ACCUMULATOR = "initial_accumulator_value"


def translate(optimizer: torch.optim.Optimizer, group: Group, extras: Group) -> Optimizer:
    """The group's formula as it is now. `extras` are the options that PyTorch lacks."""
    kind = type(optimizer)
    rule: Any = RowWiseAdagrad if whole_name(kind) == ROW_WISE_ADAGRAD else _RULES.get(kind)
    if rule is None:
        known = [*(each.__name__ for each in _RULES), "TorchRec's RowWiseAdagrad"]
        name = whole_name(kind) if kind.__name__ in known else kind.__name__
        raise InvalidArgument(
            f"the servers run {', '.join(known)}, but not {name}, and in a worker it would see "
            "only that worker's gradient. Give its parameters to one of those, such as AdamW. For "
            "several, write Optimizer([first, second], model, worker)"
        )
    if group.get("differentiable"):
        raise InvalidArgument("the servers' optimizers have no option differentiable")
    if kind is torch.optim.Adam and group.get("decoupled_weight_decay"):
        rule = AdamW
    options = {name: _plain(group[name]) for name in _OPTIONS[rule] if name in group}
    if issubclass(rule, Adagrad):  # It takes a group's own value, and never looks at it.
        options[_ACCUMULATOR] = float(optimizer.defaults[_ACCUMULATOR])
    translated: Optimizer = rule(**{**options, **extras})
    return translated


def for_rows_or_scalar(rule: Optimizer) -> Optimizer:
    """Shampoo is Adam there, but the servers take it only for a dense table with a shape."""
    if not isinstance(rule, Shampoo):
        return rule
    return Adam(**{name: value for name, value in vars(rule).items() if name != "block"})


def rate_of(rule: Optimizer | None) -> float:
    return getattr(rule, "lr", 0.0)


def momentum_of(rule: Optimizer | None) -> float | None:
    """What a schedule may change besides the rate. Without momentum, SGD keeps no state for it."""
    if isinstance(rule, _WithBetas):
        return rule.betas[0]
    return getattr(rule, "momentum", None) or None


def tuned(rule: Any, lr: float, momentum: float | None) -> Optimizer:
    changes: dict[str, Any] = {"lr": lr}
    if momentum is not None and isinstance(rule, _WithBetas):
        changes["betas"] = momentum, rule.betas[1]
    elif momentum is not None and momentum_of(rule) is not None:
        changes["momentum"] = momentum
    result: Optimizer = replace(rule, **changes)
    return result


def has_state(rule: Optimizer) -> bool:
    return not isinstance(rule, SGD) or bool(rule.momentum)


def what_moves_other_rows(rule: Optimizer) -> str | None:
    """What makes PyTorch change a row, or its state, in a step that does not look it up."""
    if isinstance(rule, Adam | RMSprop | Shampoo):
        return type(rule).__name__
    if isinstance(rule, SGD) and rule.momentum:
        return "momentum"
    return "weight decay" if rule.weight_decay else None


def _plain(option: Any) -> Any:
    if isinstance(option, tuple | list):
        return tuple(map(float, option))
    return option if isinstance(option, int) else float(option)
