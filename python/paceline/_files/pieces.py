"""Turns a file's items into examples, and decodes pieces ahead of their use."""

import bisect
import hashlib
import itertools
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from paceline._files.data_file import DataFile, Unreachable, Unusable
from paceline._files.listing import describe
from paceline._files.sources import Source


class Changed(Exception):
    """The file has moved or was replaced, so a piece of it would be other examples."""


@dataclass(frozen=True)
class Stretch:
    """The items [begin, end) of one piece."""

    source: Source
    piece: int
    begin: int
    end: int

    @property
    def key(self) -> tuple[Source, int]:
        return self.source, self.piece

    def examples_before(self, item: int, examples: int) -> int:
        """Of the piece's `examples`, how many lie before `item`."""
        return -(-item * examples // self.source.file.sizes[self.piece])

    def item_of(self, example: int, examples: int) -> int:
        return example * self.source.file.sizes[self.piece] // examples


class Pieces:
    def __init__(self, seed: int | None) -> None:
        self._seed = seed
        self._layouts = WeakKeyDictionary[Source, tuple[list[int], list[int]]]()
        self._decoded: dict[tuple[Source, int], Future[Any]] = {}
        self._latest: DataFile | None = None  # The one that was read last.
        self._thread: ThreadPoolExecutor | None = None

    def stretches(self, source: Source, begin: int, end: int) -> Iterator[Stretch]:
        """Cuts the file's items [begin, end) where its pieces end."""
        order, starts = self._layout(source)
        while begin < end:
            place = bisect.bisect_right(starts, begin) - 1
            stop = min(end, starts[place + 1])
            yield Stretch(source, order[place], begin - starts[place], stop - starts[place])
            begin = stop

    def examples(self, stretch: Stretch) -> Any:
        """All those of its piece. Raises Unusable or Changed if the file is at fault."""
        try:
            return self._start(stretch).result()
        except Exception as error:
            if type(error) is not Unusable:
                del self._decoded[stretch.key]
            raise

    def keep_only(self, stretches: Iterable[Stretch]) -> None:
        """Starts decoding these pieces, and forgets the others."""
        kept = {stretch.key: self._start(stretch) for stretch in stretches}
        for key in self._decoded.keys() - kept.keys():
            self._decoded.pop(key).cancel()

    def close(self) -> None:
        self.keep_only(())
        if self._thread is not None:
            self._thread.shutdown()
        self._thread = None
        self._turn_to(None)

    def _start(self, stretch: Stretch) -> Future[Any]:
        if stretch.key not in self._decoded:
            self._thread = self._thread or ThreadPoolExecutor(1, "paceline-files")
            self._decoded[stretch.key] = self._thread.submit(self._decode, *stretch.key)
        return self._decoded[stretch.key]

    def _turn_to(self, file: DataFile | None) -> None:
        if self._latest is not None and self._latest is not file:
            self._latest.release()
        self._latest = file

    def _decode(self, source: Source, piece: int) -> Any:
        if source.refusal:
            raise Unusable(source.refusal)
        self._turn_to(source.file)
        try:
            try:
                examples = source.file.read(piece)
            finally:
                if not source.file.is_unchanged():
                    raise Changed
        except OSError as error:
            raise Unreachable(describe(error)) from error
        if self._seed is None or len(examples) == 0:
            return examples
        return source.file.pick(examples, self._permutation(len(examples), source.name, piece))

    def _layout(self, source: Source) -> tuple[list[int], list[int]]:
        """The pieces in the order of their items, and where each starts."""
        if (layout := self._layouts.get(source)) is None:
            sizes = source.file.sizes
            order = list(range(len(sizes)))
            if self._seed is not None and source.file.reads_in_any_order:
                order = self._permutation(len(order), source.name, -1).tolist()
            layout = self._layouts[source] = (
                order,
                [0, *itertools.accumulate(sizes[i] for i in order)],
            )
        return layout

    def _permutation(self, count: int, name: bytes, piece: int) -> NDArray[np.int64]:
        # Of NumPy's generators, only RandomState gives the same numbers in every release.
        digest = hashlib.sha256(b"%d %d %s" % (self._seed or 0, piece, name)).digest()
        return np.random.RandomState(np.frombuffer(digest, "<u4")).permutation(count)
