"""Where in an epoch the workers are, and how a load or an edit waits for the others."""

import time

import paceline
from paceline._conditions import Condition
from paceline._errors import Error, Unavailable
from paceline._kept import Kept

# The barrier's numbers. An epoch's start and the ends of its loops each have one. The first few
# are followed by one for each write of the weights, of which the last stands for the next loop.
_PLACES, _LOOPS_WITH_WRITES, _NEXT_LOOP = 1000, 50, 9
# With no step by anybody. All workers have a first loop, but it may be slow to begin.
_SECONDS_IN_FIRST_LOOP, _SECONDS_IN_LATER_LOOP = 120.0, 5.0
_SECONDS_WITH_CLOCK = 1.0  # In lockstep, before it lets the others take steps without it.
_SECONDS_FOR_WRITE, _SECONDS_FOR_LONE_WRITE = 5.0, 0.25


class Meeting:
    """Under DDP no rank sees another's write. So here all should first come to their own.

    Workers that make none may be waiting for this one in a barrier of the script's, so every wait
    has an end. None but that for the others' loops gives up a lockstep clock.
    """

    def __init__(
        self,
        worker: paceline.Worker,
        observer: paceline.Observer,
        kept: Kept,
        name: str,
        timeout: float | None,
    ) -> None:
        self._worker, self._observer, self._kept = worker, observer, kept
        self._name, self._timeout = name, timeout
        self._record = f"{name}/held"  # The place after which a write was last held back.
        self._epoch = self._loops = self._writes = 0
        self._awaited = 0  # The loop, counted from 1, in which others may still be taking steps.
        self._lone: set[str] = set()  # The lines at which the others did not come, last time.

    def await_epoch(self, epoch: int) -> None:
        self.begin_epoch(epoch)
        self._worker.barrier(self._name, self._place(), self._timeout)

    def begin_epoch(self, epoch: int) -> None:
        self._epoch, self._loops, self._writes, self._awaited = epoch, 0, 0, 0

    def begin_loop(self) -> None:
        """A write that has been waiting for this worker comes before its steps."""
        if not self._may_hold():
            return
        held = self._kept.read(self._observer, [self._record]).get(self._record)
        self._give_up()
        if held == b"%d" % self._place():
            self._poll(self._place(_NEXT_LOOP), _SECONDS_FOR_WRITE)

    def end_loop(self, has_stepped: bool, has_finished_pass: bool) -> None:
        """Tells the others, without waiting for them. Its steps must have been saved."""
        self._loops, self._writes = self._loops + 1, 0
        if has_stepped or self._loops == 1:
            self._awaited = 0 if has_finished_pass else self._loops
        self._announce()

    def await_loops(self) -> None:
        """As under DDP, an edit after a loop begins from all the workers' steps in it.

        Workers with no such loop may be waiting for this one, so it waits only while steps come.
        """
        if self._worker._barrier != self._name or self._have_ended_loops():
            return
        patience = _SECONDS_IN_FIRST_LOOP if self._awaited == 1 else _SECONDS_IN_LATER_LOOP
        is_the_scripts = self._timeout is not None and self._timeout <= patience
        place, before = _place_of(self._epoch, self._awaited), None
        while before != (clocks := self._clocks()):
            try:
                self._worker.barrier(
                    self._name, place, self._timeout if is_the_scripts else patience
                )
                break
            except Unavailable:
                if is_the_scripts:
                    raise
                before = clocks
        else:
            self._writes = _NEXT_LOOP
        self._awaited = 0
        self._announce()

    def hold_write(self, line: str, since: int) -> None:
        """Until the others have come to theirs, or gone on.

        Not while they may be taking steps, which a backup that is loaded later would erase.
        """
        if not self._may_hold():
            return None
        if self._writes + 1 == _NEXT_LOOP or not self._have_ended_loops():
            return self._give_up()
        if not self._writes:
            self._kept.write(self._worker, {self._record: b"%d" % self._place()}, Condition(since))
        self._writes += 1
        patience = _SECONDS_FOR_LONE_WRITE if line in self._lone else _SECONDS_FOR_WRITE
        if self._poll(self._place(self._writes), patience):
            return self._lone.discard(line)
        self._lone.add(line)
        return self._give_up()

    def _may_hold(self) -> bool:
        has_places = self._loops < _LOOPS_WITH_WRITES and self._writes < _NEXT_LOOP
        return has_places and self._worker._barrier == self._name

    def _give_up(self) -> None:
        """Nobody is to wait for this worker's writes until its next loop has ended."""
        self._writes = _NEXT_LOOP
        self._announce()

    def _have_ended_loops(self) -> bool:
        """In lockstep they have, or are about to, unless they have more batches."""
        if self._awaited:
            is_lockstep = self._observer.read({}, timeout=self._timeout).mode == "lockstep"
            place = _place_of(self._epoch, self._awaited)
            if is_lockstep and self._poll(place, _SECONDS_WITH_CLOCK):
                self._awaited = 0
            self._announce()
        return not self._awaited

    def _poll(self, place: int, seconds: float) -> bool:
        """Whether all have come there in that time. Only a wait with no time keeps the clock."""
        began = time.monotonic()
        while True:
            try:
                self._worker.barrier(self._name, place, 0)
                return True
            except Unavailable:
                if (waited := time.monotonic() - began) > seconds:
                    return False
            except Error:  # It has closed.
                return False
            time.sleep(0.005 + waited / 10)

    def _announce(self) -> None:
        if self._worker._barrier == self._name:  # Else the script is using one of its own.
            self._worker._reach_barrier(self._place(self._writes))

    def _place(self, writes: int = 0) -> int:
        return _place_of(self._epoch, self._loops, writes)

    def _clocks(self) -> tuple[int, int]:
        read = self._observer.read({}, timeout=self._timeout)
        return read.min_clock, read.clock


def _place_of(epoch: int, loops: int, writes: int = 0) -> int:
    place = loops + min(loops * _NEXT_LOOP + writes, _LOOPS_WITH_WRITES * _NEXT_LOOP)
    return epoch * _PLACES + min(place, _PLACES - 1)
