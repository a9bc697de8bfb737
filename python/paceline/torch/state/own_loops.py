"""How many of its own batches each rank has had in an epoch's loops."""

from collections.abc import Callable
from typing import Any

from paceline._conditions import Condition
from paceline.torch.state.rank import owner_of
from paceline.torch.state.records import Records


class OwnLoops:
    """Each epoch writes over the last's. A loop's number does not say which batches it has had."""

    def __init__(self, records: Records, epochs: str, rank: int | None) -> None:
        self._records, self._epochs, self._rank = records, epochs, rank
        self._before_edit = f"loops of {owner_of(records, rank)} before an edit in epochs {epochs}"
        self._epoch = self._loop = 0
        self._trained: set[int] = set()  # The numbers of this epoch's that have had a gradient.
        self._unrecorded: dict[str, Any] = {}  # Their batches, since the last edit that it made.
        self._rows: dict[str, str | None] = {}  # A digest of all rows of each one's source.
        # Of the latest loop. It gets the batches of each retry that this launch does without.
        self.on_skipped: Callable[[dict[str, Any]], None] | None = None

    def come_to(self, epoch: int, loop: int) -> None:
        if epoch != self._epoch:
            self._trained, self._unrecorded, self._rows = set(), {}, {}
        self._epoch, self._loop, self.on_skipped = epoch, loop, None

    def skip(self, retries: int) -> None:
        for loop in range(self._loop + 1, self._loop + 1 + retries):
            if self.on_skipped is not None and (batches := self._recorded(loop)) is not None:
                self.on_skipped(batches)

    def note_gradient(self) -> None:
        self._trained.add(self._loop)

    def describe(self, batches: dict[str, Any], rows: str | None) -> None:
        """Those of the latest loop, for a restart to know them by.

        One that has had all `rows` stands for earlier tries, whichever of those they have had.
        """
        if self._loop not in self._trained:
            return
        record = self._batches_record(self._loop)
        self._unrecorded[record], self._rows[record] = batches, rows
        if rows is not None and batches.get("whole") == rows:
            self._unrecorded |= {it: batches for it in self._unrecorded if self._rows[it] == rows}

    def note_edit(self) -> None:
        """This worker has come to one that the job has yet to make."""
        if self._trained:
            loops = {"epoch": self._epoch, "loops": sorted(self._trained)}
            records, values = self._records, {self._before_edit: loops, **self._unrecorded}
            atoms = [atom for it in values.items() for atom in records.atoms(*it)]
            records.assign(atoms, Condition(records.since, written=list(values)))
            self._unrecorded = {}

    def recall(self) -> dict[str, Any] | None:
        """The batches, if an earlier launch has trained in this loop and then come to an edit."""
        if (batches := self._recorded(self._loop)) is not None:
            self.note_gradient()
        return batches

    def note_end(self, batches: int, workers: int) -> None:
        """Of a loop that has trained, and has run out."""
        if self._rank is not None and workers > 1 and not self._records.worker.stopped:
            end = {"epoch": self._epoch, "batches": batches, "workers": workers}
            self._records.put(self._record(self._rank), end)

    def most_batches(self, workers: int) -> int:
        """That any rank has ended this loop after. In a fleet of another size, it had others."""
        ends = self._records.get_each([self._record(it) for it in range(workers)]).values()
        ours = [it for it in ends if (it["epoch"], it["workers"]) == (self._epoch, workers)]
        return max((int(it["batches"]) for it in ours), default=0)

    def _record(self, rank: int) -> str:
        return f"loop {self._loop} of rank {rank} in epochs {self._epochs}"

    def _recorded(self, loop: int) -> dict[str, Any] | None:
        found = self._records.get(self._before_edit)
        if not (found and found["epoch"] == self._epoch and loop in found["loops"]):
            return None
        return self._records.get(self._batches_record(loop)) or {}

    def _batches_record(self, loop: int) -> str:
        return f"batches {loop} in {self._before_edit}"
