"""A worker's rank, which no other live worker may have."""

import os

import torch

from paceline import _convert, _native
from paceline._errors import InvalidArgument
from paceline._records import Claim, Records


def rank_of(given: int | None) -> int | None:
    if given is not None:
        return _convert.count("rank", given, bits=32)
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        return torch.distributed.get_rank()
    return int(rank) if (rank := os.environ.get("RANK", "")).isdecimal() else None


def owner_of(records: Records, rank: int | None) -> str:
    """What stands for a worker's own batches, through restarts."""
    if rank is not None:
        return f"rank {rank}"
    return f"worker {records.worker.name}" if records.worker._is_named else "a nameless worker"


def holder_of(records: Records, rank: int) -> object:
    """The session that has last taken that rank."""
    return records.get(Claim(records, f"rank {rank}").record)


class Seat:
    """A rank is one connected worker's."""

    def __init__(self, records: Records, rank: int | None) -> None:
        self._records, self.rank, self._claim = records, rank, Claim(records, f"rank {rank}")
        self.is_new = rank is not None and holder_of(records, rank) is None  # To the job.
        if rank is not None:  # For `status`.
            _native.call("worker_set_rank", records.worker._handle.pointer, rank)

    def is_taken(self) -> bool:
        holder = self._records.get(self._claim.record)
        return holder is not None and self._records.is_connected(holder)

    def keep(self) -> None:
        """Again before each loop, since a worker that was taken for dead may have a successor."""
        if self.rank is not None and not self._claim.take():
            raise InvalidArgument(
                f"another live worker has rank {self.rank}, and the two would train one model. "
                "Give each experiment a job of its own, or each worker its own rank=, or close "
                "the other worker"
            )

    def leave(self) -> None:
        if self.rank is not None:
            self._claim.release()
