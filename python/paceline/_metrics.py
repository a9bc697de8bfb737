"""The figures that a worker reports by name."""

import ctypes
import math
from collections.abc import Mapping

from paceline import _convert, _native
from paceline._errors import InvalidArgument


def _numbers(metrics: object) -> dict[str, float]:
    """A tensor or an array with one element counts as that."""
    if not isinstance(metrics, Mapping):
        raise InvalidArgument(f"metrics must be a dict of numbers by name, not {metrics!r}")
    numbers = {}
    for name, value in metrics.items():
        is_one = hasattr(value, "item") and all(side == 1 for side in value.shape)
        numbers[name] = _convert.real(f"metric {name!r}", value.item() if is_one else value)
    return numbers


def attach(step: _native.Handle, metrics: object) -> None:
    """To the step's next push."""
    numbers = _numbers(metrics)
    count = len(numbers)
    names = (ctypes.c_char_p * count)(*(_convert.text("a metric's name", it) for it in numbers))
    values = (ctypes.c_double * count)(*numbers.values())
    _native.call("step_set_metrics", step.pointer, names, values, count)


class Means:
    """Of each metric, over those of a step's batches that have given it a finite value."""

    def __init__(self) -> None:
        self._values: dict[str, list[float]] = {}

    def add(self, metrics: object) -> None:
        if metrics is not None:
            for name, value in _numbers(metrics).items():
                if math.isfinite(value):  # A mean over no examples must not cost the step.
                    self._values.setdefault(name, []).append(value)

    def take(self) -> dict[str, float] | None:
        taken, self._values = self._values, {}
        return {name: sum(it) / len(it) for name, it in taken.items()} if taken else None
