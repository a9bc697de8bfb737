"""Stands in .grad for the batches that wait for a step(), to see the script clear them."""

from collections.abc import Collection

import numpy as np
import torch
from torch import Tensor

from paceline.torch.model.mirror import Mirror
from paceline.torch.tables.gradient import Part
from paceline.torch.tables.intercept import plain


def gradient_type(parameter: Tensor) -> torch.dtype:
    return getattr(parameter, "grad_dtype", None) or parameter.dtype


class Marks:
    """A dense mark is all -0.0, which adds nothing, and which zero_() changes but a mask does not.

    A table's mark is a part with no rows.
    """

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self.forget()

    def forget(self) -> None:
        self.dense: dict[str, tuple[Tensor, int]] = {}  # With their versions.
        self._parts: dict[str, Part] = {}

    def place(self, dense: Collection[str], rows: Collection[Part]) -> None:
        with plain():
            for name in dense:
                parameter = self._mirror.parameters[name]
                dtype = gradient_type(parameter)
                mark = torch.full(parameter.shape, -0.0, dtype=dtype, device=parameter.device)
                parameter.grad, self.dense[name] = mark, (mark, mark._version)
        for table, values in {it.table: it.values for it in rows}.items():
            self._parts[table] = Part(table, np.empty(0, np.int64), values[:0])
        for each in self._mirror.rows:
            each.gradient = [self._parts[it] for it in each.dims if it in self._parts]

    def is_dense_mark(self, name: str, gradient: Tensor) -> bool:
        return name in self.dense and self.dense[name][0] is gradient and not gradient.any()

    def is_mark(self, part: Part) -> bool:
        return self._parts.get(part.table) is part

    def is_zeroed(self, name: str, gradient: Tensor) -> bool:
        return self.is_dense_mark(name, gradient) and not gradient.signbit().any()

    def written_to(self) -> set[str]:
        return {name for name, (mark, version) in self.dense.items() if mark._version != version}

    def cleared_tables(self) -> set[str]:
        parts = (it for rows in self._mirror.rows for it in rows.gradient)
        return self._parts.keys() - {it.table for it in parts if self.is_mark(it)}
