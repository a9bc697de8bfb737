"""The ranks that an epoch cannot do without. A barrier alone would go on without a dead one."""

from collections.abc import Callable, Collection

from paceline.torch.state.records import Records

_SECONDS_FOR_A_RESTART = 1800.0


class Attendance:
    """Each such rank records the number of the latest meeting that it has come to."""

    def __init__(self, records: Records, epochs: str, rank: int | None) -> None:
        self._records, self._epochs, self._rank = records, epochs, rank

    def enter(self) -> None:
        if self._rank is not None:
            self._records.put_once(self._record(self._rank), 0)

    def count(self, workers: int) -> int:
        """How many of so many ranks have ever entered."""
        return len(self._records.get_each([self._record(it) for it in range(workers)]))

    def come_to(self, number: int, needed: Collection[int]) -> None:
        """A rank that a stop has sent here may have work left, for the next launch."""
        if self._rank is not None and self._rank in needed and not self._records.worker.stopped:
            self._records.put(self._record(self._rank), number)

    def missing(self, number: int, needed: Collection[int]) -> list[int]:
        reached = self._records.get_each([self._record(it) for it in needed])
        reached.setdefault(self._record(0), 0)  # Every job with ranks has that one.
        return [it for it in needed if reached.get(self._record(it), number) < number]

    def await_entry(self, needed: int, workers: int) -> None:
        what = (
            f"{needed} ranks to begin the epochs of '{self._epochs}', which need each rank's own "
            "batches. Start them all, or give Optimizer their number as workers="
        )
        self._wait(lambda: self.count(workers) >= needed, what)

    def await_return(self, number: int, ranks: Collection[int]) -> None:
        records, worker = self._records, self._records.worker
        what = (
            f"rank {', '.join(map(str, ranks))} to come back to the epochs of '{self._epochs}', "
            "which need each rank's own batches and rank 0's verdict. Start it again"
        )
        with worker.paused(records.timeout):
            self._wait(lambda: worker.stopped or not self.missing(number, ranks), what)

    def _wait(self, is_done: Callable[[], bool], what: str) -> None:
        timeout = self._records.timeout
        self._records.wait_until(
            is_done, what, _SECONDS_FOR_A_RESTART if timeout is None else timeout
        )

    def _record(self, rank: int) -> str:
        return f"rank {rank} in epochs {self._epochs}"
