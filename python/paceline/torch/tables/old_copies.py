"""Copies of a table that the script took at earlier versions, as by `weight.data`."""

import zlib
from typing import NamedTuple

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch.tables.devices import on_host


class Copy(NamedTuple):
    """These bytes of a memory."""

    memory: torch.UntypedStorage
    place: slice

    @classmethod
    def of(cls, values: Tensor) -> "Copy":
        start = int(values.storage_offset()) * values.element_size()
        size = values.nbytes if values.is_contiguous() else 0  # Or other weights may lie between.
        return cls(values.untyped_storage(), slice(start, start + size))

    def is_kept(self) -> bool:
        """By the script."""
        return bool(torch._C._storage_Use_Count(self.memory._cdata) > 1)

    def checksum(self) -> int:
        memory = self.memory
        data = torch.empty(0, dtype=torch.uint8, device=memory.device).set_(memory)[self.place]
        return zlib.crc32(on_host([data])[0].numpy().data)


class OldCopies:
    """In PyTorch a write to one would change the table. Here the job would lack it."""

    def __init__(self) -> None:
        self._copies: list[tuple[Copy, int]] = []

    def add(self, copy: Copy) -> None:
        if copy.is_kept():
            self._copies.append((copy, copy.checksum()))

    def let_go(self) -> None:
        """Of those that the script has dropped without a write."""
        self._copies = [it for it in self._copies if it[0].is_kept() or it[0].checksum() != it[1]]

    def forgive(self) -> None:
        """They count as unchanged."""
        copies, self._copies = self._copies, []
        for copy, _ in copies:
            self.add(copy)

    def require_unchanged(self, table: str) -> None:
        if any(copy.checksum() != before for copy, before in self._copies):
            raise InvalidArgument(
                f"the script has written to a copy of {table} that was taken before the model "
                "moved on, so the table would not change. Take weight.data inside editing(), and "
                "keep a clone() of what is not meant to be the table"
            )
