"""What an attached model and a following one have in common."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from torch import Tensor, nn

import paceline
from paceline.torch.model.copies import Copies
from paceline.torch.model.inventory import unwrap
from paceline.torch.model.link import Link
from paceline.torch.model.weights import Weights
from paceline.torch.serving.calls import Calls
from paceline.torch.serving.watch import Watch
from paceline.torch.tables.lookups import Lookup


class Served(ABC):
    """It moves a model to a newer version between calls, and is the source of its rows."""

    batch: object | None = None
    is_in_step = is_editing = False

    def __init__(
        self, model: nn.Module, watch: Watch, stored: Mapping[str, paceline.TableInfo]
    ) -> None:
        self._model = model = unwrap(model)
        self.skipped = watch.skipped
        self._link = Link(model, self._release)
        self._weights = Weights(watch.inventory)
        self._weights.connect(self, stored)
        self._calls = Calls(self._begin_call, self._end_calls)
        self._calls.watch(model, self._link)
        self._copies = Copies(model, self._link, self._holding, self._before_copy)

    @property
    def is_copying(self) -> bool:
        return self._copies.is_copying

    @abstractmethod
    def snapshot(self) -> AbstractContextManager[None]: ...

    @abstractmethod
    def look_up(self, lookup: Lookup) -> list[Tensor]: ...

    @abstractmethod
    def reading(self) -> AbstractContextManager[Any]: ...

    @abstractmethod
    def _begin_call(self, of: object, is_alone: bool) -> bool:
        """See Calls."""

    @abstractmethod
    def _end_calls(self) -> None: ...

    @abstractmethod
    def _release(self) -> None:
        """Something else keeps the model from now on."""

    def _before_copy(self, module: nn.Module) -> None:  # noqa: B027
        """For copy.deepcopy and pickle, which read the model bit by bit."""

    @contextmanager
    def _holding(self) -> Iterator[Mapping[int, Tensor]]:
        with self.snapshot():
            yield {}
