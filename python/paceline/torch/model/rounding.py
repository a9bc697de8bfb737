"""Keeps rounding to the weights that are being trained."""

from collections.abc import Collection

import paceline
from paceline._convert import Bits
from paceline.torch.model.layout import Layout
from paceline.torch.tables.intercept import plain


class Rounding:
    """A frozen weight may hold data, such as ids, so it is read exactly."""

    def __init__(self, layout: Layout, worker: paceline.Worker, bits: Bits) -> None:
        self._weights, self._worker = {**layout.parameters, **layout.tables}, worker
        self._bits: Bits = bits
        self._trained: set[str] = set()
        self._rounded: set[str] = set()

    def set_trained(self, names: Collection[str], stored: Collection[str]) -> None:
        """Takes the tables in the optimizer's groups, and all those of the job."""
        for name in self._weights.keys() & set(stored):
            self._worker.set_bits(name, 32)  # An earlier optimizer may have set them.
        self._trained = set(names)
        self._rounded = set()

    def forget(self) -> None:
        """A table that is declared again has no bits of the last one's."""
        self.set_trained(self._trained, self._rounded)

    def follow_freezing(self) -> None:
        with plain():
            rounded = {name for name in self._trained if self._weights[name].requires_grad}
        for name in rounded ^ self._rounded:
            self._worker.set_bits(name, self._bits if name in rounded else 32)
        self._rounded = rounded
