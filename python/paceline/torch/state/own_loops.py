"""The loops over its own batches that a worker has been through in an epoch."""

from collections.abc import Callable
from typing import Any

from paceline._conditions import Atom, Condition
from paceline._errors import InvalidArgument
from paceline.torch.state.records import Entries, Records
from paceline.torch.state.script_state import STATE, ScriptState


class OwnLoops:
    """A restart passes over them, as over a finished pass. Each epoch writes over the last's."""

    def __init__(
        self,
        records: Records,
        epochs: str,
        rank: int | None,
        state: ScriptState,
        is_behind: Callable[[], bool],
    ) -> None:
        self._records, self._state, self._is_behind = records, state, is_behind
        self._is_nameless = rank is None and not records.worker._is_named
        owner = f"worker {records.worker.name}" if rank is None else f"rank {rank}"
        self._of = f"{'a nameless worker' if self._is_nameless else owner} in epochs {epochs}"
        self._epochs = epochs
        self._unwritten: dict[str, list[Atom]] = {}
        self._session, self._epoch, self._workers = records.worker._session, 0, 0
        self.come_to(0, 0, None, {})

    def come_to(self, epoch: int, loop: int, later_edit: str | None, values: Entries) -> None:
        """Any loop begins. The job has made `later_edit` after it, and the script has `values`."""
        self._unwritten = self._unwritten if epoch == self._epoch else {}
        self._epoch, self._record = epoch, f"loop {loop} of {self._of}"
        self._loop, self._later_edit, self._values = loop, later_edit, values
        self._is_own = self._has_gradient = False

    def recall(self, workers: int) -> int | None:
        """That loop is over own batches. Gives their number if an earlier launch has ended it."""
        records, self._workers, self._is_own = self._records, workers, True
        if (found := records.get(self._record)) is None or not self._is_of_this_loop(found):
            return None
        with records.snapshot() as snapshot:
            self._state.load(records.entries(self._record, snapshot))
        return int(found["batches"])

    def most_batches(self) -> int:
        """That any rank has ended this loop after."""
        names = [
            f"loop {self._loop} of rank {it} in epochs {self._epochs}"
            for it in range(self._workers)
        ]
        ends = filter(self._is_of_this_loop, self._records.get_each(names).values())
        return max((int(it["batches"]) for it in ends), default=0)

    def note_gradient(self) -> None:
        self._has_gradient = self._is_own
        if self._is_own and self._later_edit is not None:
            raise InvalidArgument(
                f"the job has made editing({self._later_edit!r}) after this loop, and has no "
                f"record that it was ended by {self._of}. Its batches would be trained on top of "
                "that edit. Restart a worker with the same rank= or name, or give this epoch's "
                "loop no batches"
            )

    def note_end(self, batches: int) -> None:
        """Also of a loop that is left. One that has only scored is run again."""
        has_gradient, self._has_gradient = self._has_gradient, False
        if not has_gradient or self._later_edit is not None:
            return
        now = self._state.own_values()
        changes = {STATE + key: it for key, it in now.items() if it != self._values.get(key)}
        value = {"epoch": self._epoch, "batches": batches, "workers": self._workers}
        value["session"] = self._session
        self._unwritten[self._record] = self._records.atoms(self._record, value, changes)

    def write(self) -> None:
        """After a whole loop, and before an edit. Until then, one that was left may be retried."""
        records, ends = self._records, self._unwritten
        if ends and not records.worker.stopped:
            atoms = [atom for each in ends.values() for atom in each]
            records.assign(atoms, Condition(records.since, written=list(ends)))
        self._unwritten = {}

    def _is_of_this_loop(self, found: dict[str, Any]) -> bool:
        """In a fleet of another size, a rank has other batches."""
        if (found["epoch"], found["workers"]) != (self._epoch, self._workers):
            return False
        if not self._is_nameless or found["session"] == self._session:
            return True
        is_alone = self._workers == 1 and not self._is_behind()
        return is_alone and not self._records.is_connected(found["session"])
