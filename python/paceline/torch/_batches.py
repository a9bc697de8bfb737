"""What Optimizer.steps gives."""

from collections.abc import Callable, Iterator
from typing import Any


class Batches:
    """Can take a DataLoader's place: it has its length and attributes, and serves many epochs."""

    def __init__(self, source: Any, loop: Callable[[], Iterator[Any]], in_parts: bool) -> None:
        self._source, self._loop, self._in_parts = source, loop, in_parts
        self._begun_by_next: Iterator[Any] | None = None

    def __iter__(self) -> Iterator[Any]:
        return self._begun_by_next or self._loop()

    def __next__(self) -> Any:
        self._begun_by_next = iter(self)
        return next(self._begun_by_next)

    def __len__(self) -> int:
        if self._in_parts:
            raise TypeError("with micro_batches, the number of steps is not known beforehand")
        return len(self._source)

    def __bool__(self) -> bool:
        return True

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self).get("_source"), name)
