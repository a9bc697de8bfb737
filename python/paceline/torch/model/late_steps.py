"""Lets a script's own barrier bring the model the steps of ranks whose loops ended later."""

from collections.abc import Callable
from typing import Any

import torch.distributed as dist

from paceline.torch.state.async_saves import count_without_saves
from paceline.torch.state.collectives import has_peers


class LateSteps:
    """Outside epochs(), nobody waits for the others at the end of its own batches."""

    def __init__(self) -> None:
        self._counts: list[int] | None = None  # Of collectives, while such steps may come.
        self._has_waited = False

    def expect(self, may_come: bool) -> None:
        self._counts, self._has_waited = _count_collectives() if may_come else None, False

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
