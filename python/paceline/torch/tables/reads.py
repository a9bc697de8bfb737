"""Gets the rows for a call of a model with one read, where its ids can be foretold."""

import torch

from paceline.torch.tables.forecast import Forecast
from paceline.torch.tables.intercept import refuse_tracing
from paceline.torch.tables.lookups import Lookup, Read, read_rows
from paceline.torch.tables.pooling import Found


class Reads:
    def __init__(self, read: Read) -> None:
        self._read, self.forecast = read, Forecast()

    def begin_call(self, arguments: object) -> None:
        refuse_tracing()
        if torch._C._are_functorch_transforms_active():  # Their inputs have no memory to read.
            return
        if expected := [it for it in self.forecast.begin(arguments) if it.rows.is_remote]:
            self.forecast.hold(expected, read_rows(expected, self._read))

    def end_call(self, *_: object) -> None:
        self.forecast.end()

    def look_up(self, lookup: Lookup) -> list[Found]:
        foretold = self.forecast.take(lookup) if lookup.rows.is_remote else None
        return foretold or lookup.read_with(self._read)
