"""Lets a script's own barrier bring the model the steps of ranks whose loops ended later."""

import threading
import weakref
from collections.abc import Callable
from typing import Any

import torch.distributed as dist

from paceline.torch.state.async_saves import count_without_saves
from paceline.torch.state.collectives import has_peers


class LateSteps:
    """Outside epochs(), nobody waits for the others at the end of its own batches."""

    def __init__(self, after_barrier: Callable[[], None]) -> None:
        self.after_barrier, self.thread = after_barrier, 0  # The one that has run the loop.
        self._counts: list[int] | None = None  # Of collectives, while such steps may come.
        self._has_waited = False
        _listening[id(self)] = self

    @property
    def may_come(self) -> bool:
        return self._counts is not None

    def expect(self, may_come: bool) -> None:
        self._counts, self._has_waited = _count_collectives() if may_come else None, False
        self.thread = threading.get_ident()

    def note_barrier(self) -> None:
        self._has_waited = True

    def catch_up(self, move_to_newest: Callable[[], None]) -> None:
        """After a collective of all ranks every loop has ended, so the model then stands still."""
        if (before := self._counts) is None:
            return
        if (counts := _count_collectives()) != before or self._has_waited:
            move_to_newest()
            self._counts, self._has_waited = counts if counts[:1] == before[:1] else None, False


def _count_collectives() -> list[int]:
    """In each group, the default one first."""
    if not has_peers():
        return []
    c10d: Any = dist.distributed_c10d
    return [count_without_saves(group) for group in (dist.group.WORLD, *c10d._world.pg_map)]


_listening: "weakref.WeakValueDictionary[int, LateSteps]" = weakref.WeakValueDictionary()


def _heard_barrier(group: Any, *args: Any, **kwargs: Any) -> Any:
    """No code of ours runs when the script then reads a dense weight."""
    work = _barrier(group, *args, **kwargs)
    is_blocking = not getattr(kwargs.get("opts"), "asyncOp", True)
    for each in _listening.valuerefs() if is_blocking else ():
        if (steps := each()) and steps.may_come and steps.thread == threading.get_ident():
            if work is not None:
                work.wait()
            steps.after_barrier()
    return work


if dist.is_available():
    _barrier = dist.ProcessGroup.barrier
    dist.ProcessGroup.barrier = _heard_barrier  # type: ignore[method-assign, assignment]
