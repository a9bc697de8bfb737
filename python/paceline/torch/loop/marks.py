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


def is_zero(gradient: Tensor) -> bool:
    with plain():
        return not gradient.any()


def _is_same(one: Tensor, other: Tensor) -> bool:
    """Also in the signs of their zeros."""
    one, other = one.to_dense(), other.to_dense().to(one.dtype)
    return one.allclose(other, 0, 0, equal_nan=True) and one.signbit().equal(other.signbit())


class Marks:
    """A dense mark is all -0.0, which adds nothing, and which a write of zeros changes.

    A table's mark is a part with no rows.
    """

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self._copied: set[str] = set()  # In any batch, by a read that is not heard.
        self.forget()

    def forget(self) -> None:
        self.dense: dict[str, tuple[Tensor, int]] = {}  # With their versions.
        self._calls: dict[str, Calls] = {}  # They are still heard after backward() has added.
        self._heard: dict[str, Tensor] = {}  # The latest that were listened to.
        self._began_at_zero: dict[str, bool] = {}  # Of strangers that backward() has added to.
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
        if name not in self._began_at_zero:  # The script may yet add the mark to that one.
            Heard.listen(gradient, self._calls[name])
            self._heard[name] = gradient

    def before_adding(self, name: str) -> None:
        if (stranger := self._stranger(name)) is None:
            self._began_at_zero.pop(name, None)
        else:
            self._began_at_zero.setdefault(name, is_zero(stranger))

    def is_dense_mark(self, name: str, gradient: Tensor) -> bool:
        is_placed = name in self.dense and self.dense[name][0] is gradient
        return is_placed and not self._calls[name].has_added and is_zero(gradient)

    def is_mark(self, part: Part) -> bool:
        return self._parts.get(part.table) is part

    def zeroed(self) -> set[str]:
        return set(filter(self.is_zeroed, self._calls))

    def is_zeroed(self, name: str) -> bool:
        if self._calls[name].has_cleared:
            return True
        stranger = self._stranger(name)
        return stranger is not None and (self._began_at_zero.get(name) or is_zero(stranger))

    def is_overwritten(self, name: str) -> bool:
        """With values that may come from a read that is not heard, as torch.tensor()'s is not."""
        is_new = self._calls[name].has_overwritten or self._stranger(name) is not None
        return is_new and not self.is_zeroed(name)

    def is_replaced(self, name: str) -> bool:
        with plain():
            gradient = self._mirror.parameters[name].grad
        return gradient is not None and Heard.calls_of(gradient) is not self._calls[name]

    def _stranger(self, name: str) -> Tensor | None:
        """What has replaced a gradient that the script has not read."""
        if self._calls[name].has_read or not self.is_replaced(name):
            return None
        with plain():
            gradient = self._mirror.parameters[name].grad
            if gradient is None or name in self._began_at_zero or not self._is_copy(name, gradient):
                return gradient
        self._copied.add(name)
        self._calls[name].has_read = True
        return None

    def _is_copy(self, name: str, gradient: Tensor) -> bool:
        """As by torch.tensor() or Variable(). Plain zeros alone do not show that."""
        is_telling = name in self._copied or gradient.any() or gradient.to_dense().signbit().any()
        return bool(is_telling) and _is_same(gradient, self._heard[name])

    def is_altered(self, name: str) -> bool:
        """By a write that neither clears nor adds, and so cannot reach the batches that wait."""
        if name not in self.dense or self._calls[name].has_added or self.is_zeroed(name):
            return False
        mark, version = self.dense[name]
        with plain():
            return self.is_replaced(name) or mark._version != version or not mark.signbit().all()

    def written_to(self) -> set[str]:
        return {name for name, (mark, version) in self.dense.items() if mark._version != version}

    def cleared_tables(self) -> set[str]:
        parts = (it for rows in self._mirror.rows for it in rows.gradient)
        return self._parts.keys() - {it.table for it in parts if self.is_mark(it)}
