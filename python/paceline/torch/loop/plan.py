"""The arguments of Optimizer.steps, and what can be refused from them alone."""

import copy
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from torch import Tensor

import paceline
from paceline import _convert
from paceline._errors import InvalidArgument
from paceline._loader_feed import sampler_role
from paceline.torch.loop.shared import require_shareable
from paceline.torch.loop.stateful import is_stateful

Prefetch = Callable[[Any], Mapping[str, Tensor]] | bool | None


@dataclass(frozen=True, kw_only=True)
class Plan:
    batches: Any
    accumulate: int
    micro_batches: int | None
    shared: bool
    limit: int | None
    name: str | None
    resumes_itself: bool
    scheduler: Any
    load: Callable[[Any], Any] | None
    prefetch: Prefetch
    catch_up: bool
    trim: bool
    timeout: float | None

    def __post_init__(self) -> None:
        self._check_grouping()
        self._check_resuming()
        self._check_limit()
        if self.load is not None and not (callable(self.load) and pass_in(self.batches)):
            raise InvalidArgument(
                "load= takes a function, which gets each batch of a Pass or a FilePass. Load "
                "batches of your own as you make them"
            )

    @property
    def per_step(self) -> int:
        """How many batches make a whole step."""
        return self.micro_batches or self.accumulate

    def _check_grouping(self) -> None:
        if not _convert.count("accumulate", self.accumulate, 32):
            raise InvalidArgument("accumulate must be 1 or more")
        if self.micro_batches is None:
            return
        if self.accumulate > 1:
            raise InvalidArgument("give accumulate or micro_batches, but not both")
        if not _convert.count("micro_batches", self.micro_batches):
            raise InvalidArgument("micro_batches must be 1 or more")

    def _check_resuming(self) -> None:
        ways = {
            "a pass": pass_in(self.batches) is not None,
            "shared=True": self.shared,
            "name=": self.name is not None,
            "resumes_itself=True": self.resumes_itself,
        }
        if len(given := [way for way, is_given in ways.items() if is_given]) > 1:
            raise InvalidArgument(
                f"{given[0]} and {given[1]} each say how the loop resumes: give only one"
            )
        if self.shared:
            require_shareable(self.batches)
        if self.name is None:
            return
        if not _convert.text("a source's name", self.name):
            raise InvalidArgument("a source's name must not be empty")
        if not is_stateful(self.batches):
            raise InvalidArgument(
                f"name= saves a source's position, and a {type(self.batches).__name__} does not "
                "tell it. Give the source state_dict() and load_state_dict(), as torchdata's "
                "StatefulDataLoader has, or loop over a pass"
            )

    def _check_limit(self) -> None:
        if self.limit is None:
            return
        if not _convert.count("limit", self.limit, 63):
            raise InvalidArgument("limit must be 1 or more")
        if pass_in(self.batches) is None:
            raise InvalidArgument(
                "limit= takes the next steps of one long pass. Give a Pass, a FilePass, or "
                "DataLoader(data, batch_sampler=paceline.Pass(name, len(data), batch)). A source "
                "of your own must end by itself"
            )


def pass_in(batches: Any) -> Any:
    """The Pass or FilePass that these batches are of, or None."""
    if role := sampler_role(batches):
        return getattr(batches, role)
    return batches if isinstance(batches, paceline.Pass | paceline.FilePass) else None


def with_pass(batches: Any, shared: paceline.Pass) -> Any:
    """The same batches, of another pass."""
    if not (role := sampler_role(batches)):
        return shared
    if getattr(batches, role) != shared:
        batches = copy.copy(batches)
        vars(batches)[role] = shared
    return batches
