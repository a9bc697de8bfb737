"""How many loops over their own batches all workers run in an epoch."""

from collections.abc import Callable
from typing import NoReturn

from paceline._conditions import Atom, Condition
from paceline._errors import InvalidArgument
from paceline.torch.state.records import Records


class OwnLoops:
    """The number is fixed before the epoch's first step, so each worker can check its own count.

    `given` is the script's. `undo` gives what is written along with a refusal.
    """

    def __init__(
        self, records: Records, epochs: str, given: int | None, undo: Callable[[], list[Atom]]
    ) -> None:
        self._records, self._epochs, self._given, self._undo = records, epochs, given, undo
        self._record, self._refusal = f"own loops in epochs {epochs}", f"refusal of epochs {epochs}"
        self._entered_at = self._epoch = 0
        self.begun = 0  # By this worker, in this epoch.
        self._number: int | None = None  # Of this epoch, once it is fixed.

    def enter(self) -> None:
        self._entered_at = self._records.version()

    def begin_epoch(self, epoch: int) -> None:
        self._epoch, self.begun, self._number = epoch, 0, None

    def admit(self, is_own: bool) -> None:
        """Before a loop. By default, only an epoch's first may be over own batches."""
        if self._number is None:
            self._fix(int(is_own) if self._given is None else self._given)
        if is_own and self.begun == self._number:
            self._refuse(f"has own_loops={self._number}, and a worker has come to one more")

    def require_all(self, workers: int) -> None:
        """At the epoch's end. Of several workers, one with no loop would wait for no other."""
        if self._number is None and self._given is None and workers > 1:
            self._refuse("has had no loop on a worker. If that is meant, give own_loops=0")
        if self._number is None:
            self._fix(self._given or 0)
        if self.begun != self._number:
            self._refuse(f"has own_loops={self._number}, and a worker has run {self.begun}")

    def require_agreed(self) -> None:
        """After a meeting, to which a restarted worker may have brought another number."""
        if self._number is None:
            self.require_no_refusal()
        else:
            self._fix(self._number)

    def require_no_refusal(self) -> int | None:
        """Gives the version of one that came before this script, if there was one."""
        if (refusal := self._records.get(self._refusal)) is None:
            return None
        if refusal["at"] >= self._entered_at:
            raise InvalidArgument(refusal["message"])
        return int(refusal["at"])

    def _fix(self, number: int) -> None:
        """The first worker's number holds while that is connected. A new launch may change it."""
        records, session = self._records, self._records.worker._session

        def plan() -> list[Atom]:
            first = records.get(self._record) or {"epoch": -1}
            if first["epoch"] > self._epoch:
                return []
            if first["epoch"] == self._epoch:
                if first["loops"] == number and first["at"] >= self._entered_at:
                    return []
                is_other = first["loops"] != number and first["session"] != session
                if is_other and records.is_connected(first["session"]):
                    self._refuse(f"has own_loops={first['loops']} and {number} on two workers")
            own = {"epoch": self._epoch, "loops": number, "session": session}
            return records.atoms(self._record, own | {"at": records.version()})

        records.change([self._record], plan)
        self.require_no_refusal()
        self._number = number

    def _refuse(self, what: str) -> NoReturn:
        """All that have entered the epochs raise too, so none waits or counts the epoch."""
        records = self._records
        self.require_no_refusal()
        message = (
            f"epoch {self._epoch} of '{self._epochs}' {what}. All ranks run each loop over their "
            "own batches together. Unless that is just an epoch's first loop, give their number, "
            "as in epochs(..., own_loops=2). Run every such loop on every rank, if need be as "
            "optimizer.steps([]). To score, loop over the batches themselves, without steps(). "
            "The epoch is not counted: start all ranks again"
        )
        refusal = records.atoms(self._refusal, {"at": records.version(), "message": message})
        atoms = refusal + records.atoms(self._record, None) + self._undo()
        records.assign(atoms, Condition(records.since, written=[self._record, self._refusal]))
        raise InvalidArgument(message)
