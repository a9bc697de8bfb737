"""Learns how a batch's ids are cut from it, so that the rows of the next can be fetched early."""

from typing import Any

from numpy.typing import NDArray

from paceline._packed import Packed
from paceline.torch.model.mirror import Mirror
from paceline.torch.tables.forecast import Recipe, inputs_in, on_host
from paceline.torch.tables.lookups import Lookup, keys_to_read


class Foresight:
    """It gives only hints. Rows that it misses are read when they are looked up."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._recipe, self._batches = mirror, Recipe(), 0
        self._watched: list[NDArray[Any]] | None = None  # The batch in hand, if it learns from it.
        self._made: list[Lookup] = []

    @property
    def has_rows(self) -> bool:
        return bool(self._mirror.rows)

    def begin_loop(self) -> None:
        self._batches = 0

    def begin_batch(self, batch: Any) -> None:
        """It learns ever more seldom, and from a copy, since the script may change its batch."""
        self.end_batch()
        self._batches += 1
        if self._batches.bit_count() == 1:
            self._watched = [it.copy() for it in on_host(inputs_in(batch))]
            self._mirror.on_lookup = self._made.append

    def end_batch(self) -> None:
        self._mirror.on_lookup = None
        if self._watched is not None and self._made:
            self._recipe = Recipe(self._watched, self._made)
        self._watched, self._made = None, []

    def ids_of(self, batch: Any) -> Packed:
        return keys_to_read(self._recipe.lookups_for(inputs_in(batch)))
