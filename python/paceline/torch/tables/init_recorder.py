"""The initializer by which the servers draw rows: from a call of nn.init, or a state_dict()."""

import json
import uuid
from typing import Any, NoReturn

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._options import Constant, Initializer, Normal, Uniform
from paceline.torch.tables.rows import Countless, Rows


class InitRecorder:
    """Takes a tensor's place in nn.init's functions."""

    is_meta = False

    def __init__(self, rows: Rows) -> None:
        self._rows, self.shape = rows, torch.Size(rows.shape)

    def dim(self) -> int:
        return len(self.shape)

    def size(self, side: int) -> int | Countless:
        return self._rows.size(side)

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
        self._rows.init, self._rows.held, self._rows.inits = init, {}, {}
        self._rows.checksums, self._rows.set_ids = {}, frozenset()
        self._rows.draw = uuid.uuid4().int


def encode_init(init: Initializer) -> Tensor:
    """As the bytes of a text, so that a state_dict() holds only tensors."""
    text = json.dumps([type(init).__name__, vars(init)])
    return torch.tensor(list(text.encode()), dtype=torch.uint8, device="cpu")


def decode_init(encoded: Tensor) -> Initializer:
    kinds = {kind.__name__: kind for kind in (Constant, Initializer, Normal, Uniform)}
    try:
        kind, options = json.loads(bytes(encoded.to(torch.uint8).tolist()))
        init: Initializer = kinds[kind](**options)
    except (KeyError, TypeError, ValueError) as error:
        raise InvalidArgument("a table's .init in this state_dict() has been changed") from error
    return init
