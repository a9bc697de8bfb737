"""Turns a call of nn.init into the initializer by which the servers draw rows."""

from typing import Any, NoReturn

import torch

from paceline._errors import InvalidArgument
from paceline._options import Constant, Normal, Uniform
from paceline.torch._intercept import call_of
from paceline.torch._tables import Tables


def shape_for_init(tables: Tables) -> torch.Size | None:
    """A collection's, for those functions of nn.init that skip a tensor with no rows."""
    init = torch.nn.init
    call = next(filter(None, map(call_of, (init.kaiming_normal_, init.kaiming_uniform_))), None)
    dims = set(tables.dims.values())
    if call and call.f_locals["mode"].lower() == "fan_in" and len(dims) == 1:
        return torch.Size((1, *dims))
    if call or any(map(call_of, (init.orthogonal_, init.sparse_))):
        raise InvalidArgument(
            f"that function of nn.init goes by a shape, and {list(tables.dims)} have no last row "
            "or differ in width. Leave this parameter out, and give the collection an init="
        )
    return None


class InitRecorder:
    """Takes a tensor's place in nn.init's functions."""

    is_meta = False

    def __init__(self, tables: Tables, shape: torch.Size) -> None:
        self._tables, self._shape = tables, shape

    @property
    def shape(self) -> torch.Size:
        return (self._tables.count is None and shape_for_init(self._tables)) or self._shape

    def dim(self) -> int:
        return len(self.shape)

    def size(self, side: int) -> int:
        return self.shape[side]

    def normal_(self, mean: float = 0, std: float = 1, *, generator: Any = None) -> None:
        self._record(Normal(std, mean=mean))

    def uniform_(self, low: float = 0, high: float = 1, *, generator: Any = None) -> None:
        self._record(Uniform(low, high))

    def fill_(self, value: float) -> None:
        self._record(Constant(float(value)))

    def zero_(self) -> None:
        self.fill_(0)

    def __getattr__(self, name: str) -> NoReturn:
        raise InvalidArgument(
            f"these rows are not in this process, so {name} cannot be applied to them. The servers "
            "draw normal, uniform and constant values. Give others with convert(model, values=...) "
            "or a collection's values="
        )

    def _record(self, init: Normal | Uniform | Constant) -> None:
        self._tables.init, self._tables.held, self._tables.inits = init, {}, {}
