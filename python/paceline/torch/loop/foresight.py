"""Learns how a batch's ids are cut from it, so that the rows of the next can be fetched early."""

import copy
from typing import Any

from paceline._packed import Packed
from paceline.torch.model.mirror import Mirror
from paceline.torch.tables.forecast import Forecast
from paceline.torch.tables.lookups import Lookup, keys_to_read


class Foresight:
    """It gives only hints. Rows that it misses are read when they are looked up."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror, self._forecast = mirror, Forecast()

    @property
    def has_rows(self) -> bool:
        return bool(self._mirror.rows)

    def begin_batch(self, batch: Any) -> None:
        self.end_batch()
        self._forecast.begin(batch)
        self._mirror.on_lookup = self._note

    def end_batch(self) -> None:
        self._mirror.on_lookup = None
        self._forecast.end()

    def ids_of(self, batch: Any) -> Packed:
        """For a batch that has yet to begin. The copy leaves the one in hand undisturbed."""
        return keys_to_read(copy.copy(self._forecast).begin(batch))

    def _note(self, lookup: Lookup) -> None:
        self._forecast.take(lookup)
