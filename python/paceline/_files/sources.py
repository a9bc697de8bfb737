"""Finds the file behind a part of the pass. Another worker may have listed it, long ago."""

import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from paceline import _native
from paceline._files.data_file import DataFile, Unreachable, Unusable, mark_of
from paceline._files.formats import open_file
from paceline._files.listing import Entry, Listing, number, short
from paceline._files.options import FilePass
from paceline._files.text import Text

_SECONDS_BETWEEN_SEARCHES = 1.0  # While they fail, since a thousand files may be gone.


@dataclass(frozen=True)
class Source:
    name: bytes
    file: DataFile
    contents: int = 0
    refusal: str = ""


def file_name(part_name: bytes) -> str:
    return part_name.decode().rsplit("#", 2)[0]


class Sources:
    def __init__(self, listing: Listing, options: FilePass) -> None:
        self._listing, self._options = listing, options
        self._found: dict[bytes, Source] = {}
        self._search_after = 0.0

    def of(self, part: _native.File) -> Source:
        """Raises Unusable if there is none."""
        name = part.part.name
        source = self._found.get(name) or self._find(part)
        if source is None and time.monotonic() > self._search_after:
            self._listing.refresh()
            if (source := self._find(part)) is None:
                self._search_after = time.monotonic() + _SECONDS_BETWEEN_SEARCHES
        if source is None:
            raise Unreachable("is gone or has changed, or this worker does not see it")
        self._found[name] = source
        return source

    def lose(self, source: Source) -> None:
        """Its file has moved or changed."""
        self._found.pop(source.name, None)
        self._listing.forget(source.file.path)
        self._listing.refresh()

    def clear(self) -> None:
        self._found.clear()

    def _find(self, part: _native.File) -> Source | None:
        name, mark = part.part.name, part.part.name.rsplit(b"#", 2)[-2].decode()
        for entry, file in self._candidates(part):
            if file.mark == mark:
                with suppress(OSError, Unusable):
                    return self._without_known_lines(Source(name, file, entry.contents), part)
                self._listing.note_unreachable(file.path, "cannot be read")
        return None

    def _candidates(self, part: _native.File) -> Iterator[tuple[Entry, DataFile]]:
        name, files = part.part.name, self._listing.files
        if name in files:
            yield files[name]
        yield from (each for each in files.values() if name in each[0].aliases)
        yield from (each for each in files.values() if each[0].contents == part.contents)
        # Text that has grown since, or that this worker has not yet seen left alone.
        for path, entry in self._listing.entries.items():
            is_namesake = short(path.name).decode() == file_name(name)
            if entry.trouble or not (is_namesake or entry.status.st_ino == part.inode):
                continue
            with suppress(OSError, Unusable):
                if isinstance(file := open_file(path, entry.status.st_size, self._options), Text):
                    size = part.part.items // file.items_per_byte
                    yield entry, open_file(path, size, self._options)

    def _without_known_lines(self, source: Source, part: _native.File) -> Source:
        file = source.file
        if not isinstance(file, Text):
            return source
        known = [
            size
            for former in (part.at_place, part.at_inode)
            if 0 < (size := former.items // file.items_per_byte) < file.size
            and number(mark_of(file.path, size)) == former.mark
        ]
        if known:
            rest = open_file(file.path, file.size, self._options)
            assert isinstance(rest, Text)
            rest.known_bytes = max(known)
            return Source(source.name, rest, source.contents)
        if part.at_place.mark and short(file.path.name).decode() == file_name(source.name):
            refusal = "has changed since it was trained. Rename it to train all of it as a new file"
            return Source(source.name, file, source.contents, refusal)
        return source
