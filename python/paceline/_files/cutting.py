"""Cuts the items that a worker holds into batches."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from paceline._files.data_file import DataFile, Unreachable, Unusable
from paceline._files.listing import Listing
from paceline._files.options import FilePass
from paceline._files.pieces import Changed, Pieces, Stretch
from paceline._files.sources import Source, Sources, file_name
from paceline._step import Step

_ALL = 2**63
_FILES_TRIED_FOR_AN_ESTIMATE = 3


@dataclass(frozen=True)
class Fault:
    """The items [begin, end) of the pass cannot be trained."""

    begin: int
    end: int
    file: str
    cause: str
    damaged: int = 0  # The copy that is at fault, unless the file cannot be reached.


@dataclass
class Cut:
    """The first batch among some items."""

    items: int = 0
    batch: Any | None = None
    is_whole: bool = False
    needs_items: bool = True  # It ends only because the items do.
    faults: list[Fault] = field(default_factory=list)
    begun: list[DataFile] = field(default_factory=list)  # It has their first items.


class Cutter:
    def __init__(self, listing: Listing, options: FilePass) -> None:
        self._listing, self._batch = listing, options.batch
        self._sources, self._pieces = Sources(listing, options), Pieces(options.shuffle)

    def cut(self, step: Step, skip: int = 0) -> Cut:
        """Of the items that are held and not taken, after `skip` of them."""
        for one_file in False, True:
            cut, slices, source = self._collect(step, skip, one_file)
            if source is None:
                break
            cut.batch = source.file.join(slices)
            if cut.batch is not None:
                break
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

    def estimate_batch_items(self) -> int:
        files = sorted(self._listing.files.items(), key=lambda named: -named[1][1].size)
        for name, (entry, file) in files[:_FILES_TRIED_FOR_AN_ESTIMATE]:
            if file.is_table:
                break
            try:
                lines = self._pieces.examples(Stretch(Source(name, file, entry.copy), 0, 0, 0))
            except (Unusable, Changed):
                continue
            if lines:
                return max(self._batch * file.sizes[0] // len(lines), 1)
        return self._batch

    def forget_sources(self) -> None:
        self._sources.clear()

    def close(self) -> None:
        self._pieces.close()

    def _collect(
        self, step: Step, skip: int, one_file: bool
    ) -> tuple[Cut, list[Any], Source | None]:
        """An item with more examples than a batch is one."""
        cut, room, first_source = Cut(), self._batch, None
        slices: list[Any] = []
        for item, stretch in self._held(step, skip):
            if isinstance(stretch, Stretch) and one_file and slices:
                cut.needs_items = False
                break
            try:
                examples = stretch if isinstance(stretch, Fault) else self._examples(item, stretch)
            except Changed:
                assert isinstance(stretch, Stretch)
                self._sources.lose(stretch.source)
                return self._collect(step, skip, one_file)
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
            if stretch.begin == 0 < end and item == step._file_at(item).part.first:
                cut.begun.append(stretch.source.file)
            if (last := stretch.examples_before(end, count)) > first:
                slices.append(examples[first:last])
                first_source, room = first_source or stretch.source, room - (last - first)
            if room <= 0 or end < stretch.end:
                cut.is_whole, cut.needs_items = True, False
                break
        return cut, slices, first_source

    def _examples(self, item: int, stretch: Stretch) -> Any | Fault:
        source = stretch.source
        try:
            return self._pieces.examples(stretch)
        except Unusable as error:
            damaged = source.copy
            if isinstance(error, Unreachable):
                self._listing.note_unreachable(source.file.path, str(error))
                damaged = 0
            end = item + stretch.end - stretch.begin
            return Fault(item, end, source.shown, str(error), damaged)

    def _held(self, step: Step, skip: int) -> Iterator[tuple[int, Stretch | Fault]]:
        """Each with the number of its first item."""
        for first, end in step._upcoming(_ALL).tolist():
            item, skip = first + skip, max(skip - (end - first), 0)
            while item < end:
                file = step._file_at(item)
                name, start = file.part.name, file.part.first
                stop = min(end, start + file.part.items)
                try:
                    source = self._sources.of(file)
                except Unusable as error:
                    yield item, Fault(item, stop, file_name(name), str(error))
                    item = stop
                    continue
                for stretch in self._pieces.stretches(source, item - start, stop - start):
                    yield item, stretch
                    item += stretch.end - stretch.begin
