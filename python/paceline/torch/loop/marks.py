"""Stands in .grad for the batches that wait for a step(), to see the script clear them."""

from collections.abc import Collection

import numpy as np
import torch
from torch import Tensor

from paceline.torch.loop.heard import Calls, Heard
from paceline.torch.model.mirror import Mirror
from paceline.torch.tables.gradient import Part
from paceline.torch.tables.intercept import plain


def gradient_type(parameter: Tensor) -> torch.dtype:
    return getattr(parameter, "grad_dtype", None) or parameter.dtype


class Marks:
    """A dense mark is all -0.0, which adds nothing, and which a write of zeros changes.

    A table's mark is a part with no rows.
    """

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self.forget()

    def forget(self) -> None:
        self.dense: dict[str, tuple[Tensor, int]] = {}  # With their versions.
        self._calls: dict[str, Calls] = {}  # They are still heard after backward() has added.
        self._parts: dict[str, Part] = {}

    def place(self, dense: Collection[str], rows: Collection[Part]) -> None:
        with plain():
            for name in dense:
                parameter = self._mirror.parameters[name]
                dtype = gradient_type(parameter)
                mark = torch.full(parameter.shape, -0.0, dtype=dtype, device=parameter.device)
                parameter.grad, self.dense[name] = mark, (mark, mark._version)
                self._calls[name] = Calls()
                self.listen(name, mark)
        for table, values in {it.table: it.values for it in rows}.items():
            self._parts[table] = Part(table, np.empty(0, np.int64), values[:0])
        for each in self._mirror.rows:
            each.gradient = [self._parts[it] for it in each.dims if it in self._parts]

    def listen(self, name: str, gradient: Tensor) -> None:
        Heard.listen(gradient, self._calls[name])

    def is_dense_mark(self, name: str, gradient: Tensor) -> bool:
        is_placed = name in self.dense and self.dense[name][0] is gradient
        return is_placed and not self._calls[name].has_added and not gradient.any()

    def is_mark(self, part: Part) -> bool:
        return self._parts.get(part.table) is part

    def zeroed(self) -> set[str]:
        return {name for name, calls in self._calls.items() if calls.has_cleared}

    def is_altered(self, name: str) -> bool:
        """By a write that neither clears nor adds, and so cannot reach the batches that wait."""
        if name not in self.dense or self._calls[name] != Calls():
            return False
        mark, version = self.dense[name]
        return mark._version != version or not mark.signbit().all()

    def written_to(self) -> set[str]:
        return {name for name, (mark, version) in self.dense.items() if mark._version != version}

    def cleared_tables(self) -> set[str]:
        parts = (it for rows in self._mirror.rows for it in rows.gradient)
        return self._parts.keys() - {it.table for it in parts if self.is_mark(it)}
