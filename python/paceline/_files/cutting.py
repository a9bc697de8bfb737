"""Cuts the items that a worker holds into batches."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any

from paceline._errands import Patience
from paceline._files.data_file import Changed, DataFile, Unusable, Unverified, describe
from paceline._files.pieces import Opened, Pieces, Stretch
from paceline._files.source import Part, Source
from paceline._step import Step

_ALL = 2**63
_UNSEEN = "is gone or has changed, or this worker does not see it"
_UNVERIFIED = "has yet to be hashed again"


@dataclass(frozen=True)
class Fault:
    """The items [begin, end) of the pass cannot be trained."""

    begin: int
    end: int
    part: Part
    cause: str

    @property
    def awaits_survey(self) -> bool:
        return self.cause == _UNVERIFIED


@dataclass
class Cut:
    """The first batch among some items."""

    items: int = 0
    batch: Any | None = None
    places: list[tuple[Part, int, int, int]] = field(default_factory=list)  # Of its examples.
    needs_items: bool = True  # It ends only because the items do.
    faults: list[Fault] = field(default_factory=list)
    misfits: list[str] | None = None  # If it ends early, since these columns change their types.


class _Span(Enum):
    """What a batch may span, widest first. Even the pieces of one file may not fit each other."""

    FILES = auto()
    FILE = auto()
    PIECE = auto()

    def ends_before(self, stretch: Stretch, first_file: DataFile) -> bool:
        return self is _Span.PIECE or (self is _Span.FILE and stretch.opened.file is not first_file)


class Cutter:
    def __init__(self, source: Source, batch: int, seed: int | None, patience: Patience) -> None:
        self._source, self._batch, self._patience = source, batch, patience
        self._pieces = Pieces(seed, patience)
        self._opened: dict[Part, Opened | str] = {}  # Or why it cannot be.

    def cut(self, step: Step, skip: int = 0) -> Cut:
        """Of the items that are held and not taken, after `skip` of them."""
        misfits = None
        for span in _Span:
            cut, slices, file = self._collect(step, skip, span)
            if file is None:
                break
            cut.batch, cut.misfits = file.join(slices), misfits
            if cut.batch is not None:
                break
            misfits = file.misfits(slices)
        return cut

    def look_ahead(self, step: Step, items: int) -> None:
        """Keeps the piece in use and the next, or as many as hold `items`."""
        soon: list[Stretch] = []
        for _, stretch in self._held(step, 0):
            if isinstance(stretch, Fault) or (len(soon) >= 2 and items <= 0):
                break
            soon.append(stretch)
            items -= stretch.end - stretch.begin
        self._pieces.keep_only(soon)

    def forget_files(self) -> None:
        self._opened.clear()

    def close(self) -> None:
        self._pieces.close()

    def _collect(
        self, step: Step, skip: int, span: _Span
    ) -> tuple[Cut, list[Any], DataFile | None]:
        """An item with more examples than a batch is one."""
        cut, room, first_file = Cut(), self._batch, None
        slices: list[Any] = []
        for item, stretch in self._held(step, skip):
            if (
                isinstance(stretch, Stretch)
                and first_file
                and span.ends_before(stretch, first_file)
            ):
                cut.needs_items = False
                break
            try:
                examples = stretch if isinstance(stretch, Fault) else self._examples(item, stretch)
            except Changed:
                assert isinstance(stretch, Stretch)
                self._opened.pop(stretch.opened.part, None)
                return self._collect(step, skip, span)
            if isinstance(examples, Fault):
                cut.faults.append(examples)
                cut.items += examples.end - examples.begin
                continue
            assert isinstance(stretch, Stretch)
            count, end = len(examples), stretch.end
            first = stretch.examples_before(stretch.begin, count)
            if stretch.examples_before(end, count) - first > room:
                end = max(stretch.item_of(first + room, count), stretch.begin + (not slices))
            cut.items += end - stretch.begin
            if (last := stretch.examples_before(end, count)) > first:
                slices.append(examples[first:last])
                cut.places.append((stretch.opened.part, stretch.piece, first, last))
                first_file, room = first_file or stretch.opened.file, room - (last - first)
            if room <= 0 or end < stretch.end:
                cut.needs_items = False
                break
        return cut, slices, first_file

    def _examples(self, item: int, stretch: Stretch) -> Any | Fault:
        try:
            return self._pieces.examples(stretch)
        except (Unusable, OSError) as error:
            part = stretch.opened.part
            cause = self._opened[part] = describe(error)
            return Fault(item, item + stretch.end - stretch.begin, part, cause)

    def _held(self, step: Step, skip: int) -> Iterator[tuple[int, Stretch | Fault]]:
        """Each with the number of its first item."""
        for first, end in step._upcoming(_ALL).tolist():
            item, skip = first + skip, max(skip - (end - first), 0)
            while item < end:
                part = Part.of(step._file_at(item))
                stop = min(end, part.first + part.items)
                if isinstance(opened := self._open(part), str):
                    yield item, Fault(item, stop, part, opened)
                    item = stop
                    continue
                for stretch in self._pieces.stretches(opened, item - part.first, stop - part.first):
                    yield item, stretch
                    item += stretch.end - stretch.begin

    def _open(self, part: Part) -> Opened | str:
        if part.refusal or not part.path:
            return part.refusal or _UNSEEN
        while part not in self._opened:
            try:
                file = self._patience.call(part.shown, self._source.open, part)
                self._opened[part] = Opened(part, file)
            except Changed:
                continue
            except Unverified:
                self._opened[part] = _UNVERIFIED
            except (Unusable, OSError) as error:
                self._opened[part] = describe(error)
        return self._opened[part]
