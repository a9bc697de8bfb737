"""Finds a pass's files, and names them by their contents, so that they may move or be replaced."""

import glob
import hashlib
import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from paceline import _native
from paceline._errors import InvalidArgument
from paceline._files.formats import DataFile, NotWhole, open_file
from paceline._files.options import FilePass

# Text does not show whether it is whole, so it must have been left alone for so long.
QUIET_SECONDS = 1.0
# A file that cannot be read may be half written, until it has been left alone for so long.
_BROKEN_SECONDS = 10.0
_SAMPLE_BYTES = 16 << 10
_NAME_BYTES = 200


@dataclass
class _Seen:
    stamp: tuple[int, int]  # Its size, and when it was modified.
    quiet_since: float
    file: DataFile | None = None


class Listing:
    def __init__(self, options: FilePass) -> None:
        self._options = options
        self._seen: dict[Path, _Seen] = {}
        self.files: dict[bytes, DataFile] = {}  # By the name of their part of the pass.
        self.unfinished: list[Path] = []  # They are still being written.

    def refresh(self) -> None:
        earlier, self._seen, self.unfinished = self._seen, {}, []
        files, copies = {}, Counter[bytes]()
        for path in self._paths():
            try:
                seen = self._seen[path] = self._look_at(path, earlier.get(path))
            except FileNotFoundError:
                continue
            if seen.file is None:
                self.unfinished.append(path)
                continue
            name = _short(path.name) + f"#{seen.file.mark}".encode()
            copies[name] += 1
            files[name + b"#%d" % copies[name]] = seen.file
        if len({file.is_table for file in files.values()}) > 1:
            text = next(file.path for file in files.values() if not file.is_table)
            raise InvalidArgument(
                f"{text} is not Parquet, as the others are: choose with a pattern like *.parquet"
            )
        self.files = files

    def to_c(self) -> _native.Handle:
        names = list(self.files)
        if (seed := self._options.shuffle) is not None:
            names.sort(key=lambda name: hashlib.sha256(b"%d %s" % (seed, name)).digest())
        parts = []
        for name in names:
            file = self.files[name]
            parts.append(_native.Part(name, sum(file.sizes)))
            # Text that has grown would pass for a new file. An empty part makes that an error.
            if not file.is_table:
                parts.append(_native.Part(_short(str(file.path)), 0, file.mark.encode()))
        array = (_native.Part * len(parts))(*parts)
        return _native.Handle("listing_create", array, len(parts))

    def _paths(self) -> list[Path]:
        given = self._options.files
        found: list[Path] = []
        places = [given] if isinstance(given, str | os.PathLike) else given
        for place in (os.fspath(each) for each in places):
            if os.path.isfile(place):
                found.append(Path(place))
                continue
            if place == glob.escape(place) and not os.path.exists(place) and not self._options.wait:
                raise InvalidArgument(f"there is no file or folder {place!r}")
            for match in (
                [place] if os.path.isdir(place) else sorted(glob.glob(place, recursive=True))
            ):
                if not any(map(_is_hidden, set(Path(match).parts) - set(Path(place).parts))):
                    found += _walk(match) if os.path.isdir(match) else [Path(match)]
        # A file that is reached in two ways counts once.
        return list({path.resolve(): path.absolute() for path in found}.values())

    def _look_at(self, path: Path, seen: _Seen | None) -> _Seen:
        status = path.stat()
        stamp = status.st_size, status.st_mtime_ns
        if seen is None or seen.stamp != stamp:
            # The writer's clock may be ahead of ours.
            seen = _Seen(stamp, min(time.time(), status.st_mtime))
        if seen.file is not None:
            return seen
        quiet = time.time() - seen.quiet_since
        start, mark = _sample(path)
        try:
            file = open_file(path, start, status.st_size, self._options)
        except NotWhole:
            if quiet >= _BROKEN_SECONDS:
                raise
            return seen
        if file.is_table or quiet >= (QUIET_SECONDS if start else _BROKEN_SECONDS):
            seen.file, file.mark = file, mark
        return seen


def check_unchanged(file: DataFile) -> None:
    """A piece of a file that was replaced since it was listed would be other examples."""
    if not file.path.exists() or _sample(file.path)[1] != file.mark:
        raise InvalidArgument(f"{file.path} was changed or removed while it was being trained")


def _is_hidden(name: str) -> bool:
    """As Spark, Hive and rsync name their markers and their unfinished files."""
    return name.startswith((".", "_")) or name.endswith((".tmp", ".part", ".inprogress"))


def _walk(folder: str) -> list[Path]:
    found = []
    for entry in sorted(os.scandir(folder), key=lambda entry: entry.name):
        if not _is_hidden(entry.name):
            found += _walk(entry.path) if entry.is_dir() else [Path(entry.path)]
    return found


def _sample(path: Path) -> tuple[bytes, str]:
    """The first bytes, and a hash of those, the last ones and the size."""
    with path.open("rb") as file:
        start = file.read(_SAMPLE_BYTES)
        size = file.seek(0, os.SEEK_END)
        file.seek(max(size - _SAMPLE_BYTES, 0))
        return start, hashlib.sha256(b"%d %s%s" % (size, start, file.read())).hexdigest()[:24]


def _short(text: str) -> bytes:
    """Its end, as valid UTF-8."""
    return os.fsencode(text)[-_NAME_BYTES:].decode(errors="ignore").encode()
