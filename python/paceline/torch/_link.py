"""A model follows one thing at a time."""

from typing import Any, Protocol

from torch import nn

from paceline.torch._inventory import unwrap

_ATTRIBUTE = "_paceline_link"


class Keeper(Protocol):
    """What keeps a model's weights up to date."""

    def release(self) -> None: ...


class _Link:
    """A copy of the model has no keeper."""

    def __init__(self, keeper: Keeper | None = None) -> None:
        self.keeper = keeper

    def __reduce__(self) -> tuple[Any, ...]:
        return _Link, ()


def keeper_of(model: nn.Module) -> Keeper | None:
    link: _Link = vars(unwrap(model)).get(_ATTRIBUTE, _Link())
    return link.keeper


def relink(model: nn.Module, keeper: Keeper) -> None:
    if (earlier := keeper_of(model)) is not None:
        earlier.release()
    vars(unwrap(model))[_ATTRIBUTE] = _Link(keeper)
