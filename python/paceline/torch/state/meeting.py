"""A worker's place in its script, as a seat at a barrier where others can wait for it."""

import hashlib
import logging
import math
import time
import weakref
from collections.abc import Callable
from contextlib import ExitStack

import paceline
from paceline import _seats
from paceline._errors import Unavailable
from paceline.torch.state import collectives
from paceline.torch.state.attendance import Needs
from paceline.torch.state.epochs import Epochs
from paceline.torch.state.place import Place, Stage
from paceline.torch.state.records import Records

_NAME_BYTES = 255
_GONE_ON = 2**64 - 1  # The number that only workers reach which have left a barrier's origin.
_SECONDS_BETWEEN_LOOKS, _LOOKS_BETWEEN_NOTES = 1.0, 30

# The barrier at which each has its place, whichever of its optimizers has moved it last.
_barriers: "weakref.WeakKeyDictionary[paceline.Worker, str]" = weakref.WeakKeyDictionary()


class Meeting:
    """Each origin has a barrier, and a worker has its place at one of them."""

    def __init__(self, records: Records, rank: int | None) -> None:
        self._records, self._worker, self._rank = records, records.worker, rank
        self.place = Place("")
        self.resting = Stage.READY  # This worker's stage after a loop or an edit.
        self.epochs: Epochs | None = None  # That the script is in.
        self._behind: dict[str, None] = {}  # Barriers that it has left, and others may not have.

    def go_to(self, place: Place, stage: Stage) -> None:
        self.place = place
        self.announce(stage)

    def announce(self, stage: Stage) -> None:
        worker, barrier = self._worker, self._barrier()
        _seats.take(worker, barrier, self.place.number(stage), rank=self._counts_as())
        before, _barriers[worker] = _barriers.get(worker, barrier), barrier
        self._behind.pop(barrier, None)
        if before != barrier:
            _seats.leave(worker, before)
            self._behind[before] = None

    def await_others(self, stage: Stage, needs: Callable[[], Needs] | None = None) -> None:
        """Announces that stage, and waits until all are there or beyond it."""
        if needs is None and self.epochs is not None:
            needs = self.epochs.come_to(self.place.recorded(stage))

        def terms() -> dict[str, object]:
            return {"takes_clock": True, "rank": self._counts_as(), **(needs() if needs else {})}

        self._wait(self._barrier(), self.place.number(stage), terms)

    def await_judges(self, is_needless: Callable[[], bool]) -> None:
        """Until nobody may be scoring at this place. No edit is made meanwhile."""
        terms: dict[str, object] = {"takes_clock": True, "rank": self._counts_as()}
        try:
            self._wait(self._barrier(), self.place.number(Stage.AT_EDIT), terms.copy, is_needless)
        finally:
            self.announce(Stage.JUDGING)

    def await_fleet(self, workers: int) -> None:
        """Before own batches in an epoch. Those of a worker that came later would be left out."""
        assert self.epochs is not None
        place = self.place
        its_end = place._replace(loops=place.loops + 1, edits=0).recorded(Stage.RAN_OUT)

        def meet(needs: Callable[[], Needs]) -> None:
            try:
                self.place = Place(place.origin)
                self.await_others(Stage.BUSY, needs)
            finally:
                self.go_to(place, self.resting)

        self.epochs.attendance.gather(workers, None if place.loops else its_end, meet)

    def await_those_behind(self, is_needless: Callable[[], bool]) -> None:
        """Until no worker is at an earlier origin of this script's. They leave those in order."""
        for barrier in list(self._behind):
            try:
                self._wait(barrier, _GONE_ON, dict, is_needless)
            finally:
                _seats.leave(self._worker, barrier)
            del self._behind[barrier]

    def leave(self) -> None:
        if (barrier := _barriers.pop(self._worker, None)) is not None:
            _seats.leave(self._worker, barrier)

    def _wait(
        self,
        barrier: str,
        number: int,
        terms: Callable[[], dict[str, object]],
        is_needless: Callable[[], bool] = bool,
    ) -> None:
        """Only the ledger opens the seat. Between two looks, its terms are brought up to date."""
        worker, timeout = self._worker, self._records.timeout
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)

        def look(stays: bool) -> str | None:
            now = terms()
            seconds = max(min(_SECONDS_BETWEEN_LOOKS, deadline - time.monotonic()), 0)
            return _seats.wait(worker, barrier, number, seconds, stays=stays, **now)

        with ExitStack() as stack:
            looks = 0
            while obstacle := look(stays=looks > 0 and timeout is None):
                if is_needless():
                    return
                if time.monotonic() >= deadline:
                    raise Unavailable(obstacle)
                if not looks:
                    left = None if timeout is None else max(deadline - time.monotonic(), 0)
                    stack.enter_context(worker.paused(left))
                    stack.callback(collectives.hide, worker)
                collectives.show(worker)
                if (looks := looks + 1) % _LOOKS_BETWEEN_NOTES == 0:
                    logging.getLogger("paceline").warning(obstacle.replace("timed out", "still", 1))

    def _counts_as(self) -> int | None:
        """A rank that a stop has sent here may have work left, for the next launch."""
        return None if self._worker.stopped else self._rank

    def _barrier(self) -> str:
        name = _seats.PREFIX + self.place.origin
        if len(data := name.encode()) > _NAME_BYTES:
            return _seats.PREFIX + hashlib.sha256(data).hexdigest()
        return name
