"""Turns a file's items into examples, and decodes pieces ahead of their use."""

import bisect
import hashlib
import itertools
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from paceline._errands import Errands, Patience
from paceline._files.data_file import Changed, DataFile
from paceline._files.source import Part


@dataclass(frozen=True, eq=False)
class Opened:
    part: Part
    file: DataFile


@dataclass(frozen=True)
class Stretch:
    """The items [begin, end) of one piece."""

    opened: Opened
    piece: int
    begin: int
    end: int

    @property
    def key(self) -> tuple[Opened, int]:
        return self.opened, self.piece

    def examples_before(self, item: int, examples: int) -> int:
        """Of the piece's `examples`, how many lie before `item`."""
        return -(-item * examples // self.opened.file.sizes[self.piece])

    def item_of(self, example: int, examples: int) -> int:
        return example * self.opened.file.sizes[self.piece] // examples


class Pieces:
    def __init__(self, seed: int | None, patience: Patience) -> None:
        self._seed, self._patience = seed, patience
        self._layouts = WeakKeyDictionary[Opened, tuple[list[int], list[int]]]()
        self._thread = Errands("paceline-files")
        self._latest: DataFile | None = None  # The one that was read last.

    def stretches(self, opened: Opened, begin: int, end: int) -> Iterator[Stretch]:
        """Cuts the file's items [begin, end) where its pieces end."""
        order, starts = self._layout(opened)
        while begin < end:
            place = bisect.bisect_right(starts, begin) - 1
            stop = min(end, starts[place + 1])
            yield Stretch(opened, order[place], begin - starts[place], stop - starts[place])
            begin = stop

    def examples(self, stretch: Stretch) -> Any:
        """All those of its piece. Raises Unusable, OSError or Changed if the file is at fault."""
        self._patience.wait(self._start(stretch), stretch.opened.part.shown)
        try:
            return self._start(stretch).result()
        except Exception:
            del self._thread.running[stretch.key]
            raise

    def keep_only(self, stretches: Iterable[Stretch]) -> None:
        """Starts decoding these pieces, and forgets the others."""
        self._thread.keep_only(map(self._start, stretches))

    def close(self) -> None:
        self._thread.close(lambda: self._turn_to(None))

    def _start(self, stretch: Stretch) -> Future[Any]:
        return self._thread.start(stretch.key, self._decode, *stretch.key)

    def _turn_to(self, file: DataFile | None) -> None:
        if self._latest is not None and self._latest is not file:
            self._latest.release()
        self._latest = file

    def _decode(self, opened: Opened, piece: int) -> Any:
        self._turn_to(opened.file)
        try:
            examples = opened.file.read(piece)
        finally:
            # Its stamp was the same when it was opened, and never comes back once it has changed.
            if not opened.file.is_unchanged():
                raise Changed
        if self._seed is None or len(examples) == 0:
            return examples
        return opened.file.pick(examples, self._permutation(len(examples), opened.part.name, piece))

    def _layout(self, opened: Opened) -> tuple[list[int], list[int]]:
        """The pieces in the order of their items, and where each starts."""
        if (layout := self._layouts.get(opened)) is None:
            sizes = opened.file.sizes
            order = list(range(len(sizes)))
            if self._seed is not None and opened.file.reads_in_any_order:
                order = self._permutation(len(order), opened.part.name, -1).tolist()
            layout = self._layouts[opened] = (
                order,
                [0, *itertools.accumulate(sizes[i] for i in order)],
            )
        return layout

    def _permutation(self, count: int, name: bytes, piece: int) -> NDArray[np.int64]:
        # Of NumPy's generators, only RandomState gives the same numbers in every release.
        digest = hashlib.sha256(b"%d %d %s" % (self._seed or 0, piece, name)).digest()
        return np.random.RandomState(np.frombuffer(digest, "<u4")).permutation(count)
