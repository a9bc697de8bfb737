"""How far a schedule with a name has come, through all the scripts that have given that name.

The schedule is a chain of legs, each a record that is written once. A leg is one pass, or a run of
loops over the script's own batches. Each step adds its batches to the leg's row of a table, so the
count is saved, dropped and rolled back with the steps.

Own batches that a loop skips before it has trained go to a second row, since it may only score.
They count within that loop, and its first step that trains moves them to the first row.
"""

import hashlib
import math
from typing import NamedTuple

import numpy as np
import torch

import paceline
from paceline._packed import Keys
from paceline.torch.loop.scoring import is_scored
from paceline.torch.state.course import Course
from paceline.torch.tables.gradient import Part

TABLE = "paceline.schedule.v3"
_COLUMNS = 256  # A float counts to 2**24 only, so the clocks take turns among these.


class Leg(NamedTuple):
    data: str  # The name of a pass, or "" for batches of the script's own.
    per_step: int  # The batches that the fleet trains in one step of the schedule.
    first: int  # The schedule's position at the leg's beginning.


class NamedSchedule:
    def __init__(
        self,
        name: str,
        worker: paceline.Worker,
        observer: paceline.Observer,
        course: Course,
        first_position: int,
    ) -> None:
        self.name = name
        self._worker, self._observer, self._course = worker, observer, course
        self.first_position = first_position  # Where release 0.7.0 has left it.
        self._timeout: float | None = None
        self._legs: list[Leg] = []
        self._since: int | None = None  # The rollback after which they were read.
        self._count = 0  # Of the last leg, when the step in hand began.
        self._added = 0  # By that step.
        self._held_before: dict[int, int] = {}  # By leg, what earlier loops have left uncounted.
        self._pushed: tuple[paceline.Ticket, int] | None = None  # With the count after that step.

    def begin_loop(self, timeout: float | None) -> None:
        self._timeout, self._held_before = timeout, {}
        if self._pushed is not None and not self._added:
            self._pushed[0]._settle(timeout)
        self._read_legs()

    def begin_step(self, step: paceline.Step, data: str, per_step: int, own_held: int) -> float:
        """Gives the position, which need not be whole."""
        if self._since != self._worker.rolled_back_at:
            self._read_legs()
        while not self._legs or self._legs[-1][:2] != (data, per_step):
            first = self._end_of(len(self._legs) - 1, step) if self._legs else self.first_position
            self._legs.append(Leg(*self._course.put(self._label(), [data, per_step, first])))
            self._pushed = None
        self._count, held = self._read(at := len(self._legs) - 1, step)
        held = max(held - self._held_before.setdefault(at, held), own_held)
        if self._pushed is not None and self._pushed[0]._fate() != "dropped":
            self._count = max(self._count, self._pushed[1])  # Under a bound a read may lack it.
        return self._legs[-1].first + (self._count + held) / per_step

    def counting(self, step: paceline.Step, batches: int, held: int) -> Part:
        """For the step to push."""
        rows = torch.zeros(2, _COLUMNS, dtype=torch.float32, device="cpu")
        rows[0, step.clock % _COLUMNS] = self._added = batches
        rows[1, step.clock % _COLUMNS] = held
        used = 2 if held else 1
        return Part(TABLE, self._keys(len(self._legs) - 1)[:used], rows[:used])

    def note_push(self, ticket: paceline.Ticket) -> None:
        self._pushed = ticket, self._count + self._added

    def end_of(self, data: str) -> int | None:
        """The position after a loop over that data, if the schedule has had any of it.

        The next loop over own batches goes on in the same leg, so their end is not rounded up: a
        scheduler that a restart has loaded could not go back.
        """
        self._read_legs()
        if not (legs := [at for at, leg in enumerate(self._legs) if leg.data == data]):
            return None
        position = self._position(legs[-1], self._observer)
        return math.ceil(position) if data else math.floor(position)

    def saved_position(self) -> int:
        """Once this worker's last step is saved or dropped."""
        if self._pushed is not None:
            self._pushed[0]._settle(self._timeout)
        return math.floor(self._position(len(self._legs) - 1, self._observer))

    def has_begun(self) -> bool:
        return bool(self.first_position or self._legs or self._course.get(self._label()))

    def _read_legs(self) -> None:
        """Other workers may have added legs, and a rollback may have taken some away."""
        if self._since != self._worker.rolled_back_at:
            self._since, self._legs, self._pushed = self._worker.rolled_back_at, [], None
            self._worker.sparse(TABLE, _COLUMNS, timeout=self._timeout)
        while (record := self._course.get(self._label())) is not None:
            self._legs.append(Leg(*record))
            self._pushed = None

    def _end_of(self, at: int, reader: paceline.Step | paceline.Observer) -> int:
        leg = self._legs[at]
        if leg.data and is_scored(self._course, leg.data):
            return leg.first
        return math.ceil(self._position(at, reader))

    def _position(self, at: int, reader: paceline.Step | paceline.Observer) -> float:
        return self._legs[at].first + self._read(at, reader)[0] / self._legs[at].per_step

    def _read(self, at: int, reader: paceline.Step | paceline.Observer) -> tuple[int, int]:
        rows = reader.read({TABLE: self._keys(at)}, timeout=self._timeout)[TABLE]
        counted, held = rows.sum(1, dtype=np.float64)
        return int(counted), int(held)

    def _label(self) -> str:
        """Of the next leg."""
        return f"leg {len(self._legs)} of schedule {self.name}"

    def _keys(self, at: int) -> Keys:
        labels = f"{at} {self.name}", f"held {at} {self.name}"
        digests = (hashlib.blake2b(it.encode(), digest_size=8).digest() for it in labels)
        return np.frombuffer(b"".join(digests), "<i8")
