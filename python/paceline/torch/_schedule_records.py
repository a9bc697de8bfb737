"""How a job stores a scheduler's position. Each step pushes it, and the job keeps the mean.

Outside lockstep a mean moves only part of the way, so what names a schedule is assigned first.
"""

import re
import zlib
from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

import paceline
from paceline._errors import InvalidArgument
from paceline.torch._transfer import Floats

_FORMAT = 2
Mark = tuple[int, int]
NO_PASS: Mark = (0, 0)


class Record(NamedTuple):
    """Format 1 had the first five. All but the rate are whole numbers."""

    phase: int  # Tells apart the schedules that a job has one after another.
    position: int  # For the next step.
    pace: int  # Its steps for each of the optimizer's. 0 if it follows epochs.
    moved_at: int  # A clock.
    rate: float
    pass_high: int = -1  # The mark of the pass. -1 if unknown.
    pass_low: int = -1
    finished: int = 0  # Whether the loop ran to its end.
    base: int = 0  # The position at which the schedule came to the pass,
    start: int = 0  # and the batches that had been trained by then. With no pass: their count.
    span: int = 0  # The batches in a step.
    workers: int = 1

    @property
    def mark(self) -> Mark:
        return self.pass_high, self.pass_low

    @property
    def follows_loops(self) -> bool:
        """It was never seen to move within one."""
        return not (self.pace or self.moved_at)

    @property
    def is_of_first_step(self) -> bool:
        """If its scheduler steps with the optimizer, then the position lacks that step."""
        return self.follows_loops and self.span > 0 and not self.finished

    @property
    def reached(self) -> int:
        """Without the step that is expected after a loop."""
        return self.position - (self.follows_loops and self.finished)

    def floats(self) -> Floats:
        return np.array(self, np.float32)


def mark_of(name: str) -> Mark:
    """In halves, which a mean of floats keeps."""
    return divmod(zlib.crc32(name.encode()) or 1, 2**16)


def table_for(key: str) -> str:
    return f"paceline.schedule.v{_FORMAT}.{key}"


def from_floats(fields: list[float]) -> Record:
    return Record(*map(round, fields))._replace(rate=fields[4])


def declare(worker: paceline.Worker, key: str) -> None:
    worker.dense(table_for(key), len(Record._fields), optimizer=paceline.Mean())


def refuse_newer(tables: Iterable[str]) -> None:
    for table in tables:
        if (match := re.match(r"paceline\.schedule\.v(\d+)\.", table)) and int(match[1]) > _FORMAT:
            raise InvalidArgument(
                f"the job's schedule has format {match[1]}, and this release reads up to "
                f"{_FORMAT}: upgrade Paceline"
            )


def read(
    reader: paceline.Step | paceline.Observer,
    key: str,
    stored: Collection[str],
    timeout: float | None = None,
) -> Record | None:
    """Its phase is 0 until something is written, so a table of format 1 counts until then."""
    first = f"paceline.schedule.{key}"
    tables = [table_for(key), *([first] if first in stored else [])]
    values = reader.read(dict.fromkeys(tables), timeout=timeout)
    for table in tables:
        fields = values[table].tolist()
        if fields[0]:
            return from_floats(fields)
    return None
