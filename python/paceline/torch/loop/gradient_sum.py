"""The sum of gradients that a step pushes."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import NO_KEYS, Packed
from paceline.torch.tables.devices import floats_on_host
from paceline.torch.tables.gradient import Part


class Sum(NamedTuple):
    """Each tensor comes with a factor, which is applied as it is copied into the push.

    Adding makes a new sum, so an earlier one can be gone back to.
    """

    dense: Mapping[str, tuple[Tensor, float]] = {}
    rows: Sequence[tuple[Part, float]] = ()
    weight: int = 0  # The examples, or the batches if nobody has counted their examples.
    is_counted: bool = False
    losses: Sequence[tuple[Tensor, float]] = ()
    has_overflowed: bool = False

    def plus(
        self, dense: Mapping[str, Tensor], rows: Sequence[Part], examples: int | None, factor: float
    ) -> "Sum":
        """It takes the tensors for its own."""
        if self.weight and self.is_counted != (examples is not None):
            raise InvalidArgument(
                "only some batches of this step have said how many examples they have. Use "
                "optimizer.backward(loss, examples) for all of them, or for none"
            )
        added = {name: self._added(name, it, factor) for name, it in dense.items()}
        return self._replace(
            dense={**self.dense, **added},
            rows=[*self.rows, *((part, factor) for part in rows)],
            weight=self.weight + (examples or 1),
            is_counted=examples is not None,
        )

    def tables(self) -> set[str]:
        return {*self.dense, *(part.table for part, _ in self.rows)}

    def mean_loss(self) -> float | None:
        total = sum(value.item() * factor for value, factor in self.losses)
        return total / self.weight if self.losses and self.weight and math.isfinite(total) else None

    def packed(
        self, factor_of: Callable[[str], float], dense: Mapping[str, Tensor], rows: Sequence[Part]
    ) -> Packed:
        """Each table's gradient times `factor_of` it, with further values that go as they are."""
        scaled = [(Part(name, NO_KEYS, it), factor) for name, (it, factor) in self.dense.items()]
        scaled += self.rows
        as_they_are = [*(Part(name, NO_KEYS, it) for name, it in dense.items()), *rows]
        parts = [it for it, _ in scaled] + as_they_are
        return Packed.of([it.table for it in parts], [it.keys for it in parts])._replace(
            values=floats_on_host([it.values for it in parts]),
            factors=[factor * factor_of(it.table) for it, factor in scaled]
            + [1] * len(as_they_are),
        )

    def _added(self, name: str, gradient: Tensor, factor: float) -> tuple[Tensor, float]:
        if name not in self.dense:
            return gradient, factor
        earlier, its_factor = self.dense[name]
        return gradient.float().mul_(factor).add_(earlier, alpha=its_factor), 1.0
