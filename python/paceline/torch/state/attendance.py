"""The ranks that an epoch cannot do without, which its meetings wait for even if they are dead."""

import time
from collections.abc import Callable, Collection

from paceline._errors import InvalidArgument, Unavailable
from paceline.torch.state.rank import Seat
from paceline.torch.state.records import Records

Needs = dict[str, object]  # Terms of a seat at a barrier.
_SECONDS_FOR_A_RESTART = 1800.0


class Attendance:
    """Each such rank records how far its work is done, since that outlasts its process."""

    def __init__(
        self, records: Records, epochs: str, rank: int | None, is_behind: Callable[[], bool]
    ) -> None:
        self._records, self._epochs, self._rank = records, epochs, rank
        self._is_behind, self._have_gathered = is_behind, False
        self._fleet = f"workers with own batches in epochs {epochs}"
        self._named = f"named workers in epochs {epochs}"  # One has trained batches of its own.
        self._owes_named = False

    def enter(self, workers: int, finished: int) -> None:
        if self._rank is None:
            if workers == 1 and self._records.worker._is_named:
                self._enter_by_name(finished)
            return
        records, record = self._records, self._record(self._rank)
        is_uncounted = self._rank >= workers and records.get(record) is None
        if is_uncounted and finished and records.get(self._fleet):
            raise InvalidArgument(
                f"the job has finished {finished} epochs of '{self._epochs}' without the batches "
                f"of rank {self._rank}, which it did not know of. Give every Optimizer the number "
                "of ranks as workers=, and these epochs a new name to train them again"
            )
        records.put_once(record, 0)

    def _enter_by_name(self, finished: int) -> None:
        """A name stands for its worker's part of the data, so another one is no restart."""
        records, self._owes_named = self._records, True
        if records.get(own := f"worker {records.worker.name} in epochs {self._epochs}"):
            return
        if finished and records.get(self._named):
            raise InvalidArgument(
                f"the job has finished {finished} epochs of '{self._epochs}' without the batches "
                f"of worker '{records.worker.name}', which it did not know of. If this is a "
                "restart, connect under the earlier name, or give Optimizer rank=0. Otherwise give "
                "every Optimizer their number as workers=, and these epochs a new name"
            )
        records.put(own, True)

    def note_own_gradient(self) -> None:
        """A loop that only scores needs no worker's part of the data."""
        if self._owes_named:
            self._records.put(self._named, True)
            self._owes_named = False

    def gather(
        self, workers: int, loop_end: int | None, meet: Callable[[Callable[[], Needs]], None]
    ) -> None:
        """Waits until so many are in the epochs, but for ranks that have come to `loop_end`.

        With None the loop may only score, so it is enough that they have ever been there.
        """
        records, began, has_looked = self._records, time.monotonic(), False
        if self._have_gathered or (loop_end is None and records.get(self._fleet) == workers):
            return

        def due() -> list[int]:
            reached = self._reached(range(workers))
            return [it for it in range(workers) if reached.get(it, -1) < (loop_end or 0)]

        def needs() -> Needs:
            nonlocal has_looked
            if self._is_over():
                return {}
            if has_looked:
                self._require_hope(
                    began,
                    f"{workers} ranks to begin the epochs of '{self._epochs}', which need each "
                    "rank's own batches. Start them all, or give Optimizer their number as "
                    "workers=",
                )
            has_looked = True
            return {"needed_seats": workers} if self._rank is None else {"needed_ranks": due()}

        def have_come() -> bool:
            meet(needs)
            if self._rank is None or loop_end is None or self._is_over():
                return True
            # A rank of the last launch has its seat until the job gives it up.
            return all(Seat(records, it).is_taken() for it in due())

        if workers > 1:
            records.wait_until(have_come, f"all ranks to come to '{self._epochs}'", records.timeout)
        if not self._is_over():
            records.put(self._fleet, workers)
            self._have_gathered = loop_end is not None

    def come_to(self, number: int, needed: Collection[int]) -> None:
        """A rank that a stop has sent here may have work left, for the next launch."""
        if self._rank is None or self._rank not in needed or self._records.worker.stopped:
            return
        if (self._records.get(record := self._record(self._rank)) or 0) < number:
            self._records.put(record, number)

    def needs_at(self, number: int, needed: Collection[int], owners: int) -> Callable[[], Needs]:
        """Of workers with batches of their own and no ranks, only their number is known."""
        records, seen_at, has_looked = self._records, time.monotonic(), False

        def needs() -> Needs:
            nonlocal seen_at, has_looked
            if self._rank is None:
                return {} if owners < 2 or self._is_over() else {"needed_seats": owners}
            reached = self._reached(needed)
            missing = [it for it in needed if reached.get(it, 0) < number]
            if not missing or self._is_over():
                return {}
            if (
                not has_looked
                or records.timeout is not None
                or Seat(records, missing[0]).is_taken()
            ):
                seen_at, has_looked = time.monotonic(), True
            else:
                self._require_hope(
                    seen_at,
                    f"rank {missing[0]} to come back to the epochs of '{self._epochs}', which need "
                    "each rank's own batches and rank 0's verdict. Start it again",
                )
            return {"needed_ranks": missing}

        return needs

    def _is_over(self) -> bool:
        return self._records.worker.stopped or self._is_behind()

    def _reached(self, ranks: Collection[int]) -> dict[int, int]:
        """Of those that have ever entered."""
        found = self._records.get_each([self._record(it) for it in ranks]) if ranks else {}
        return {it: found[self._record(it)] for it in ranks if self._record(it) in found}

    def _require_hope(self, since: float, what: str) -> None:
        if self._records.worker.rolled_back_at > self._records.since:
            raise self._records.rolled_back("what this script has done")
        if self._records.timeout is None and time.monotonic() - since > _SECONDS_FOR_A_RESTART:
            raise Unavailable(f"gave up waiting for {what}")

    def _record(self, rank: int) -> str:
        return f"rank {rank} in epochs {self._epochs}"
