"""One row of a table that has not met its job, for scripts that set the padding's themselves."""

from typing import Any, NoReturn

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch.tables.rows import Rows

_OVERWRITING = frozenset({"copy_", "fill_", "normal_", "uniform_", "zero_"})


class UndrawnRow:
    """It has no values until the servers draw them, so it can only be overwritten."""

    is_meta = False

    def __init__(self, rows: Rows, index: int) -> None:
        self._rows, self._index, self.shape = rows, index, torch.Size(rows.shape[1:])

    def __repr__(self) -> str:
        return f"<row {self._index} of {self._rows}, which the servers have yet to draw>"

    @property
    def data(self) -> "UndrawnRow":
        return self

    def detach(self) -> "UndrawnRow":
        return self

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        if name not in _OVERWRITING:
            self._refuse()

        def overwrite(*args: Any, **kwargs: Any) -> Tensor:
            values = getattr(torch.empty(self.shape, device="cpu"), name)(*args, **kwargs)
            return self._rows.set_row(self._index, values)

        return overwrite

    def __setitem__(self, where: object, value: Any) -> None:
        if where is not ... and not (isinstance(where, slice) and where == slice(None)):
            self._refuse()
        if isinstance(value, UndrawnRow):
            value._refuse()
        self.copy_(torch.as_tensor(value))

    def _refuse(self, *_: object) -> NoReturn:
        raise InvalidArgument(
            f"{self!r} can be overwritten whole, but not read. Read it after making the optimizer"
        )

    __getitem__ = __iter__ = __len__ = __add__ = __radd__ = __sub__ = __rsub__ = _refuse
    __mul__ = __rmul__ = __truediv__ = _refuse


def starting_row(rows: Rows, index: int) -> Any:
    if len(rows.dims) != 1:
        raise InvalidArgument(f"{rows} are several tables: give their rows with values=")
    index += (rows.count or 0) * (index < 0)
    listed = rows.contents()[rows.only]
    if index not in listed.ids or (rows.given and index not in rows.set_ids):
        return UndrawnRow(rows, index)
    return listed.row(index)
