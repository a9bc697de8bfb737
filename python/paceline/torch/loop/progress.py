"""How many steps the whole fleet has taken: so far, and at a loop's end. A schedule follows that.

A count has a name, and may go on through several loops.
"""

import hashlib
import math
from collections.abc import Callable

import numpy as np
import torch
from torch.utils.data import DistributedSampler

import paceline
from paceline._errors import InvalidArgument
from paceline._pass import PassCount
from paceline._records import Records
from paceline.torch.loop.plan import Plan, pass_in
from paceline.torch.tables.gradient import Part

_TABLE, _COLUMNS = "paceline.steps.v1", 256  # A float counts to 2**24, so clocks take turns.


def rounds_under_ddp(plan: Plan, workers: int) -> int | None:
    """Of a pass with drop_last. DDP drops a rest on each rank, and a pass only one."""
    sampler, shared = getattr(plan.batches, "sampler", None), pass_in(plan.batches)
    if plan.shared and type(sampler) is DistributedSampler and sampler.num_replicas == workers:
        batches = len(plan.batches)
    elif plan.shared and plan.batches.batch_sampler.drop_last:
        batches = (
            math.ceil(len(plan.batches.dataset) / workers) // plan.batches.batch_sampler.batch_size
        )
    elif isinstance(shared, paceline.Pass) and shared.drop_last:
        batches = math.ceil(shared.items / workers) // shared.batch
    else:
        return None
    return math.ceil(batches / plan.per_step)


class PassCounter:
    """The ledger counts them. A short step is a fraction of one.

    Any steps beyond so many `rounds` of all `workers` count as part of the last.
    """

    def __init__(
        self, records: Records, plan: Plan, place: str, workers: int, rounds: int | None
    ) -> None:
        self._records, self._plan, self._pass = records, plan, pass_in(plan.batches)
        self._most = math.inf if rounds is None else rounds * workers
        self._is_over_files = isinstance(self._pass, paceline.FilePass)
        self.name = f"pass {self._pass.name!r}"
        self.limit_record: str | None = None
        self.until = (
            0 if plan.limit is None else self._end_of(f"{self.name} in {place}", plan.limit)
        )

    def before(self, step: paceline.Step) -> float:
        return min(self._trained_before(step), max(self._most - 1, 0))

    def _trained_before(self, step: paceline.Step) -> float:
        trained = step.pass_progress().trained
        if self._is_over_files or (self._plan.micro_batches and self._plan.trim):
            return trained
        # If only whole steps are left, the short one has come before them, and it counts as whole.
        left = self._in_steps(self._pass.items) - trained
        return math.ceil(round(trained, 6)) if round(left, 6).is_integer() else trained

    def at_end(self) -> float:
        count = self._count()
        steps = self._in_steps(count.examples if self._is_over_files else count.saved)
        if steps >= self._most and steps < self._in_steps(count.items):  # At a limit.
            return max(self._most - 1, 0)
        return min(steps, self._most)

    def has_run_out(self) -> bool:
        """Once the loop has ended. Every worker gets the same answer, however late it asks."""
        if not self.until:
            return True
        count = self._count()
        is_whole = not self._is_over_files and count.saved == count.items
        return count.steps < self.until or (count.steps == self.until and is_whole)

    def counting(self, step: paceline.Step) -> list[Part]:
        return []

    def _end_of(self, loop: str, limit: int) -> int:
        """No worker takes a step of the loop before this is recorded."""
        records, record = self._records, f"limit of {loop}"
        self.limit_record = record
        first, until = records.get(record) or records.put_once(
            record, [limit, self._count().steps + limit]
        )
        if first != limit:
            raise InvalidArgument(
                f"{loop} began with limit={first}, and this worker has limit={limit}. To go on, "
                "launch it as it began. For another limit, write Optimizer(..., run=NEW_NAME, "
                "takes_over=True), and for a Pass also if_begun='continue'"
            )
        return int(until)

    def _count(self) -> PassCount:
        return self._records.worker._pass_count(self._pass.name, self._plan.timeout)

    def _in_steps(self, examples: int) -> float:
        if self._pass.drop_last and not self._is_over_files:
            examples = min(examples, self._pass.items - self._pass.items % self._pass.batch)
        return float(examples / self._pass.batch / self._plan.per_step)


class OwnCounter:
    """Over the ranks' own batches. Each step adds 1 to a row, so the count is saved with it.

    `own` gives this worker's steps in the loop, with those that are on their way.
    """

    def __init__(self, records: Records, name: str, own: Callable[[], int]) -> None:
        self._records, self.name, self._own = records, name, own
        self._keys = np.frombuffer(hashlib.sha256(name.encode()).digest()[:8], "<i8")
        self._since: int | None = None  # The latest rollback that `_others` knows of.
        self._others = 0.0  # The saved steps that are not this worker's in this loop, at least.

    def before(self, step: paceline.Step) -> float:
        self._read()
        return self._others + self._own()

    def at_end(self) -> float:
        return self._read()

    def has_run_out(self) -> bool:
        return True

    def counting(self, step: paceline.Step) -> list[Part]:
        """What the step must push."""
        row = torch.zeros(1, _COLUMNS, dtype=torch.float32, device="cpu")
        row[0, step.clock % _COLUMNS] = 1
        return [Part(_TABLE, self._keys, row)]

    def _read(self) -> float:
        records = self._records
        if (rollback := records.worker.rolled_back_at) != self._since:
            records.worker.sparse(_TABLE, _COLUMNS, timeout=records.timeout)
            self._since, self._others = rollback, 0.0
        row = records.observer.read({_TABLE: self._keys}, timeout=records.timeout)[_TABLE]
        saved = float(row.sum(dtype=np.float64))
        self._others = max(self._others, saved - self._own())
        return saved
