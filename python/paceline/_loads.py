"""Runs a script's `load` once for each batch of a pass, though a loop may look at it early."""

from collections.abc import Callable, Hashable
from typing import Any, NamedTuple

from paceline._spare import Spares


class Batch(NamedTuple):
    data: Any
    examples: int
    key: Hashable  # Two batches of a pass have the same only if they have the same examples.


class _Failure(NamedTuple):
    error: Exception


class Loads:
    def __init__(self, load: Callable[[Any], Any]) -> None:
        self._load, self._copies = load, Spares(of_buffers=True)
        self._early: dict[Hashable, Any] = {}

    def take(self, batch: Batch, copies: bool) -> Any:
        """`copies` if another may be loaded while it is in hand, and so into the same buffer."""
        is_loaded = batch.key in self._early
        loaded = self._early.pop(batch.key) if is_loaded else self._run(batch, copies)
        if isinstance(loaded, _Failure):
            raise loaded.error
        return loaded

    def ahead(self, batches: list[Batch]) -> list[Any]:
        """Up to the first that fails, whose error waits for its turn. Others are forgotten."""
        early = self._early = {
            it.key: self._early[it.key] for it in batches if it.key in self._early
        }
        results = []
        for batch in batches:
            if batch.key not in early:
                early[batch.key] = self._run(batch, copies=True)
            if isinstance(early[batch.key], _Failure):
                break
            results.append(early[batch.key])
        return results

    def _run(self, batch: Batch, copies: bool) -> Any:
        try:
            try:
                loaded = self._load(batch.data)
            except StopIteration as error:  # It would end the loop in silence.
                raise RuntimeError("load= has raised StopIteration") from error
        except Exception as error:
            return _Failure(error)
        return self._copies.of(loaded) if copies else loaded
