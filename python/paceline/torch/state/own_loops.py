"""How many of its own batches each rank has had in an epoch's loops."""

from paceline.torch.state.records import Records


class OwnLoops:
    """Each epoch writes over the last's. A loop's number does not say which batches it has had."""

    def __init__(self, records: Records, epochs: str, rank: int | None) -> None:
        self._records, self._epochs, self._rank = records, epochs, rank
        self.come_to(0, 0)

    def come_to(self, epoch: int, loop: int) -> None:
        self._epoch, self._loop = epoch, loop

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
