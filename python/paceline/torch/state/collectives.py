"""Shows the job a rank that is blocked in a collective, as one that stays at a barrier.

The job then refuses a meeting's wait for that rank, if the rank waits for the same worker.
"""

import secrets
import sys
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

import torch.distributed as dist

import paceline
from paceline import _seats
from paceline._errors import Error

# Each launch counts its own collectives, so it has a barrier of its own.
_barriers: "weakref.WeakKeyDictionary[paceline.Worker, str]" = weakref.WeakKeyDictionary()
_SECONDS_BETWEEN_LOOKS = 0.5
_WORDS = ("barrier", "reduce", "gather", "scatter", "broadcast", "all_to_all")
_WRAPPER = "paceline.torch.state.async_saves"  # Of a group's methods.


def has_peers() -> bool:
    return dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1


def count_of(group: Any) -> int:
    try:
        return int(group._get_sequence_number_for_group())
    except RuntimeError:  # Its backend does not count them.
        return 0


def show(worker: paceline.Worker) -> None:
    """How many this rank has begun."""
    if has_peers() and worker in _barriers:
        _seats.take(worker, _barriers[worker], count_of(dist.group.WORLD))


def hide(worker: paceline.Worker) -> None:
    if worker in _barriers:
        _seats.leave(worker, _barriers[worker])


def watch(worker: paceline.Worker, on_block: Callable[[], bool]) -> None:
    """Watches the calling thread, for as long as the object of the method `on_block` lives.

    That is called while the thread is blocked, and gives False if the rank may yet move by itself.
    """
    if not has_peers():
        return
    c10d: Any = dist.distributed_c10d
    with suppress(RuntimeError):  # The store's process has died, so no collective can follow.
        launch = c10d._get_default_store().compare_set("paceline.launch", "", secrets.token_hex(4))
        _barriers[worker] = f"{_seats.PREFIX}collectives of torch.distributed {launch.decode()}"
        given = weakref.ref(worker), weakref.WeakMethod(on_block), threading.get_ident()
        threading.Thread(target=_Watch(*given).run, name="paceline", daemon=True).start()


class _Collective(NamedTuple):
    number: int
    is_of_default_group: bool  # Only those does a waiting rank count.


class _Watch:
    def __init__(
        self,
        worker: Callable[[], paceline.Worker | None],
        on_block: Callable[[], Callable[[], bool] | None],
        thread: int,
    ) -> None:
        self._worker, self._on_block, self._thread = worker, on_block, thread
        self._blocked_in: _Collective | None = None
        self._is_shown = False

    def run(self) -> None:
        with suppress(Error):  # The worker has closed.
            while self._look():
                time.sleep(_SECONDS_BETWEEN_LOOKS)

    def _look(self) -> bool:
        if (worker := self._worker()) is None or (on_block := self._on_block()) is None:
            return False
        before, self._blocked_in = self._blocked_in, self._collective()
        if before and before == self._blocked_in and on_block() and before.is_of_default_group:
            _seats.take(worker, _barriers[worker], before.number, stays=True)
            self._is_shown = True
        elif self._is_shown:
            hide(worker)
            self._is_shown = False
        return True

    def _collective(self) -> _Collective | None:
        """The one that the thread is in."""
        frame, world = sys._current_frames().get(self._thread), dist.group.WORLD
        while frame is not None and frame.f_globals.get("__name__") == _WRAPPER:
            frame = frame.f_back
        if frame is None or world is None or frame.f_globals is not vars(dist.distributed_c10d):
            return None
        if not any(word in frame.f_code.co_name for word in _WORDS):
            return None
        group = frame.f_locals.get("group") or world
        if not isinstance(group, dist.ProcessGroup):  # This rank is no member of it.
            return None
        return _Collective(count_of(group), group == world)
