"""Reads where releases up to 0.7.0 have left a job's schedulers, which they only followed."""

import zlib
from collections.abc import Collection
from typing import Any, NamedTuple

import paceline
from paceline._errors import InvalidArgument


class OldSchedule(NamedTuple):
    """The job had one for each class of scheduler. The first format ended with `rate`."""

    table: str
    phase: int
    position: int
    pace: int  # Its steps for each of the optimizer's, or 0 if it had no such pace.
    moved_at: int
    rate: int
    pass_high: int = -1
    pass_low: int = -1
    finished: int = 0  # Its last loop has run to its end.
    base: int = 0  # The position at which it came to that loop's pass,
    start: int = 0  # and the batches that had been trained by then.
    span: int = 0  # The batches in a step.
    workers: int = 1

    @staticmethod
    def of(
        scheduler: Any, observer: paceline.Observer, stored: Collection[str], timeout: float | None
    ) -> "OldSchedule | None":
        key = f"{type(scheduler).__name__}.0"
        for table in (f"paceline.schedule.v2.{key}", f"paceline.schedule.{key}"):
            if table in stored and (row := observer.read({table: None}, timeout=timeout)[table])[0]:
                return OldSchedule(table, *(round(it) for it in row.tolist()))
        return None

    def is_named(self, name: str | None) -> bool:
        return self.phase == 1 + zlib.crc32(f"1 {name or ''}".encode()) % 2**16

    def origin_in(self, pass_name: str) -> int | None:
        """Its position at the beginning of that pass, if that was its last."""
        if (self.pass_high, self.pass_low) != divmod(zlib.crc32(pass_name.encode()) or 1, 2**16):
            return None
        return self.base - self.start // (max(self.span, 1) * self.workers)

    @property
    def follows_loops(self) -> bool:
        """It was never seen to move within one."""
        return not (self.pace or self.moved_at)

    def refuse_moving_by_step(self) -> None:
        has_had_one_step = self.span and not self.finished
        if self.follows_loops and not has_had_one_step:
            raise InvalidArgument(
                "under release 0.7.0 this scheduler did not move with each step, and scheduler=it "
                "now has the loop move it so. If it moves between loops, pass scheduler=[]. To "
                "start a schedule by step, give a new name as schedule="
            )

    def refuse_name_between_loops(self, name: str) -> None:
        if self.follows_loops:
            raise InvalidArgument(
                f"under release 0.7.0 the scheduler of '{name}' has moved {self.position} times, "
                "between loops, and a name now counts only steps. Leave schedule= out, and step "
                "the scheduler that often above the first loop. To have it go on from day to day, "
                "loop over epochs(), with one name and a growing count"
            )

    def refuse_new_name_with_cursor(self, name: str) -> None:
        has_no_pass = max(self.pass_high, self.pass_low) <= 0
        if has_no_pass and self.is_named(None) and not self.follows_loops:
            raise InvalidArgument(
                f"under release 0.7.0 the schedule had no name and has made {self.position} "
                f"steps, and '{name}' would start afresh. To go on, pass schedule=''. To start "
                f"afresh, first run `paceline table drop {self.table}`"
            )
