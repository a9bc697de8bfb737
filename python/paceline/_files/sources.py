"""Finds the file behind a part of the pass. Another worker may have listed it, long ago."""

import copy
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from paceline import _native
from paceline._files.data_file import DataFile, Unreachable, Unusable, number
from paceline._files.listing import Entry, Listing, short
from paceline._files.options import FilePass
from paceline._files.rotation import Overlap, family_of, holds, relatives_of, starts_of
from paceline._files.text import PackedText, Text

_SECONDS_BETWEEN_SEARCHES = 1.0  # While they fail, since a thousand files may be gone.
_EDITED = "has changed since it was trained. Rename it to train all of it as a new file"
_REPEATED = "begins with the rows of a trained file. Rename it to train all of it as a new file"
_UNCOMPARED = (
    "may be a damaged copy of a trained file, since its first rows cannot be read. Mend it, or "
    "rename it to train the rest as a new file"
)
_TWIN = "is a copy of another file. Retire it, or to train it too, rename it by more than a number"
_OTHER = "differs in the middle from the file that the pass took in"
_UNLISTED = 2  # Stands for the copy of a file that is not among the pass's own.


@dataclass(frozen=True)
class Source:
    name: bytes
    file: DataFile
    copy: int = 0
    refusal: str = ""
    is_original: bool = False  # The part is a copy of this file, and has gone.

    @property
    def shown(self) -> str:
        """It begins with a name that `retire` takes."""
        if self.file.holder != self.file.path:
            return f"{file_name(self.name)} (now in {self.file.holder})"
        return file_name(self.name) if self.is_original else str(self.file.path)


def file_name(part_name: bytes) -> str:
    return part_name.decode().rsplit("#", 2)[0]


def _is_packed(entry: Entry) -> bool:
    return entry.file is None or isinstance(entry.file, PackedText)


class Sources:
    def __init__(self, listing: Listing, options: FilePass) -> None:
        self._listing, self._options = listing, options
        self._found: dict[tuple[bytes, int, int], Source] = {}
        self._search_after = 0.0

    def of(self, part: _native.File) -> Source:
        """Raises Unusable if there is none."""
        key = part.part.name, part.part.first, part.twin
        source = self._found.get(key) or self._find(part)
        if source is None and time.monotonic() > self._search_after:
            self._listing.refresh()
            if (source := self._find(part)) is None:
                self._search_after = time.monotonic() + _SECONDS_BETWEEN_SEARCHES
        if source is None:
            raise Unreachable("is gone or has changed, or this worker does not see it")
        self._found[key] = source
        return source

    def lose(self, source: Source) -> None:
        """Its file has moved or changed."""
        self._found = {key: each for key, each in self._found.items() if each is not source}
        self._listing.forget(source.file.path)
        self._listing.refresh()

    def clear(self) -> None:
        self._found.clear()

    def _find(self, part: _native.File) -> Source | None:
        other = None
        for file, version in self._candidates(part):
            try:
                if part.whole and self._whole_of(file) != part.whole:
                    other = other or Source(part.part.name, file, version, _OTHER)
                    continue
                source = self._without_known_lines(Source(part.part.name, file, version), part)
                if file.is_unchanged():
                    return source
                self._listing.forget(file.path)
            except FileNotFoundError:
                self._listing.forget(file.path)
            except (OSError, Unusable):
                self._listing.note_unreachable(file.path, "cannot be read")
        return other

    def _whole_of(self, file: DataFile) -> int:
        entry = self._listing.entries.get(file.path)
        if entry is None or entry.file is not file:
            return file.whole()
        entry.whole = entry.whole or file.whole()
        return entry.whole

    def _candidates(self, part: _native.File) -> Iterator[tuple[DataFile, int]]:
        name, files = part.part.name, self._listing.files
        mark = name.rsplit(b"#", 2)[-2].decode()
        if name in files:
            yield files[name][1], files[name][0].copy
        listed = files.values()
        yield from ((file, entry.copy) for entry, file in listed if name in entry.aliases)
        # It has moved, or this is its good copy, which may have another mark.
        yield from ((file, entry.copy) for entry, file in listed if entry.contents == part.contents)
        if self._listing.of_tables:
            return
        for path in self._holders(part):
            holder = self._listing.entries.get(path)
            for file in starts_of(path, part, self._options):
                if file.mark == mark or number(file.mark) == part.mark:
                    yield file, holder.copy if holder else _UNLISTED

    def _holders(self, part: _native.File) -> Iterator[Path]:
        """Text that has grown or been rotated since, or that this worker has not seen at rest."""
        name = file_name(part.part.name)
        family, entries = family_of(Path(name)).name, self._listing.entries
        near, related = [], []
        for path, entry in entries.items():
            if short(path.name).decode() == name or entry.status.st_ino == part.inode:
                near += [] if entry.trouble else [path]
            elif family_of(path).name == family and (family == name or _is_packed(entry)):
                related += [] if entry.trouble else [path]
            elif (
                part.opening and isinstance(entry.file, Text) and entry.file.opening == part.opening
            ):
                related.append(path)
        yield from near
        yield from related
        yield from (each for path in near for each in relatives_of(path) if each not in entries)

    def _without_known_lines(self, source: Source, part: _native.File) -> Source:
        file = source.file
        # Gaining `.gz` is no rename.
        place = file.path if file.holder == file.path else file.holder.with_suffix("")
        is_in_place = short(place.name).decode() == Path(file_name(source.name)).name
        # Nor has a copy been renamed if it is deleted, and its original is found in its stead.
        entry = self._listing.entries.get(file.path)
        is_original = not is_in_place and entry is not None and entry.status.st_ino != part.inode
        if not isinstance(file, Text):
            heads = {(each.items, each.mark) for each in part.kin[: part.kin_count]}
            has_as_many = any(rows == part.part.items for rows, _ in heads)
            is_original = is_original and has_as_many
            if (is_in_place or is_original) and any(
                file.head(rows) == head for rows, head in heads
            ):
                return Source(source.name, file, source.copy, _REPEATED, is_original)
            if is_in_place and has_as_many and not file.head(part.part.items):
                return Source(source.name, file, source.copy, _UNCOMPARED)
            return source
        overlap = Overlap(file, part, Path(file_name(source.name)))
        if part.twin and overlap.known_bytes < file.size:
            return Source(source.name, file, source.copy, _TWIN, is_original)
        if overlap.replaces and is_in_place and not self._lives_on(part.at_place, place):
            return Source(source.name, file, source.copy, _EDITED)
        if not (overlap.known_bytes or overlap.known_text):
            return source
        rest = copy.copy(file)
        rest.release()
        rest.known_bytes = overlap.known_bytes
        if isinstance(rest, PackedText):
            rest.known_text = overlap.known_text
        return Source(source.name, rest, source.copy)

    def _lives_on(self, former: _native.Extent, path: Path) -> bool:
        """As a rotated log does. Its path is then free for another file."""
        if any(holds(each, former, self._options) for each in relatives_of(path)):
            return True
        self._listing.refresh()
        others = (each for each in self._listing.entries if each != path)
        return any(holds(each, former, self._options) for each in others)
