"""Where a scheduler stood as the job's latest overflowed step began. That step pushes it.

Some scripts step their scheduler after an overflow, and some do not. A launch that goes on from
right after one finds out by a trial step, which is made to look like another.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

import torch
from torch import Tensor

import paceline
from paceline._step import PassProgress
from paceline.torch import _schedule_records as records
from paceline.torch._followed import Followed
from paceline.torch._schedule_records import Mark, Record


class LastOverflow(NamedTuple):
    record: Record
    trained: int  # The batches of its pass before the step,
    batches: int  # and those of one worker in it.

    def to_push(self, worker: paceline.Worker, each: Followed) -> dict[str, Tensor]:
        values = [*self.record, self.trained, self.batches]
        worker.dense(_table_for(each), len(values), optimizer=paceline.Mean())
        return {_table_for(each): torch.tensor(values, dtype=torch.float32, device="cpu")}

    @staticmethod
    def read(step: paceline.Step, each: Followed, stored: Collection[str]) -> "LastOverflow | None":
        if (table := _table_for(each)) not in stored:
            return None
        *fields, trained, batches = step.read({table: None})[table].tolist()
        record = records.from_floats(fields)
        is_its_own = record.phase == each.phase
        return LastOverflow(record, round(trained), round(batches)) if is_its_own else None

    def ends_shared_pass(self, mark: Mark, progress: PassProgress) -> bool:
        """Whether several workers share that pass, and have trained nothing of it since."""
        workers, since = self.record.workers, math.floor(progress.trained) - self.trained
        return self.record.mark == mark and workers > 1 and since <= workers * self.batches

    def is_later_than(self, kept: Record | None, mark: Mark, earlier: Collection[Mark]) -> bool:
        """Than any move in the job's record, if the scheduler may be one that moves each step."""
        own = self.record
        if kept is None:
            return own.mark == mark or own.mark in earlier
        may_move = bool(kept.pace) or kept.mark != own.mark == mark
        return may_move and kept.position == own.position and kept.moved_at <= own.moved_at


def _table_for(each: Followed) -> str:
    return f"{each.table}.overflowed"
