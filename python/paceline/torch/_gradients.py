"""The gradients of the parameters and rows that an optimizer trains."""

from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

from paceline.torch._intercept import unintercepted
from paceline.torch._stand_in import StandIn
from paceline.torch._transfer import to_host


class Gradients:
    def __init__(
        self, dense: Mapping[str, Tensor], trained: Sequence[StandIn], others: Sequence[StandIn]
    ) -> None:
        self._dense, self._trained, self._others = dense, trained, others
        self._pushed: list[tuple[Tensor, Tensor, int]] = []
        self._cleared: list[Tensor] = []

    def any(self) -> bool:
        with unintercepted():
            dense = any(parameter.grad is not None for parameter in self._dense.values())
        return dense or any(weight.shared.gradients for weight in self._trained)

    def stamp(self) -> list[Any]:
        """Changes when a gradient does."""
        dense = [(id(each), each._version) for each in self._of_parameters().values()]
        return [*dense, *(weight.shared.gradients.stamp for weight in self._trained)]

    def scale(self, factor: float) -> None:
        for gradient in self._of_parameters().values():
            gradient.mul_(factor)
        for weight in self._trained:
            weight.shared.gradients.scale(factor)

    def updates(self, factor: float) -> dict[str, Any]:
        """In the form that Step.push takes."""
        dense = self._of_parameters()
        sparse = {
            table: part
            for weight in self._trained
            for table, part in weight.shared.gradients.by_table().items()
        }
        tensors = [it if it.layout == torch.strided else it.to_dense() for it in dense.values()]
        arrays = iter(to_host([*tensors, *(rows for _, rows in sparse.values())], factor))
        updates: dict[str, Any] = {name: next(arrays) for name in dense}
        return updates | {table: (keys, next(arrays)) for table, (keys, _) in sparse.items()}

    def note_push(self) -> None:
        """They stay until the next step, for scripts that log them."""
        with unintercepted():
            present = [(each, each.grad) for each in self._dense.values()]
        self._pushed = [(each, grad, grad._version) for each, grad in present if grad is not None]
        for weight in (*self._trained, *self._others):
            weight.shared.gradients.pushed = True

    def clear_pushed(self) -> None:
        """What the script has zeroed or added to since stays."""
        with unintercepted():
            self._cleared = [
                parameter
                for parameter, gradient, version in self._pushed
                if parameter.grad is gradient and gradient._version == version
            ]
            for parameter in self._cleared:
                parameter.grad = None
        self._pushed = []
        for weight in (*self._trained, *self._others):
            if weight.shared.gradients.pushed:
                weight.shared.gradients.clear()

    def zero(self, set_to_none: bool) -> None:
        with unintercepted():
            # A zero gradient, unlike none, lets momentum and weight decay go on.
            for parameter in () if set_to_none else self._cleared:
                parameter.grad = torch.zeros_like(parameter)
            for parameter in self._dense.values():
                if set_to_none:
                    parameter.grad = None
                elif parameter.grad is not None:
                    parameter.grad = parameter.grad.detach().zero_()
        self._cleared = []
        for weight in self._trained:
            weight.shared.gradients.clear()

    def _of_parameters(self) -> dict[str, Tensor]:
        with unintercepted():
            return {name: it.grad for name, it in self._dense.items() if it.grad is not None}
