"""Finds the paths of a pass's files."""

import glob
import itertools
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from urllib.parse import unquote

from paceline._errors import InvalidArgument
from paceline._files.options import FilePass
from paceline._files.table_logs import committed_files

# How Spark, Hadoop, rsync, rclone, browsers and editors name markers and unfinished files.
_HIDDEN = re.compile(
    r"^[._]|~$|[._]gstmp$"
    r"|\.(tmp|temp|part|partial|filepart|_copying_|in-?progress|incomplete|uploading|aria2"
    r"|(cr)?download(ing)?)$",
    re.IGNORECASE,
)
_NULL = "__HIVE_DEFAULT_PARTITION__"

Partition = dict[str, str | None]


@dataclass(frozen=True)
class Found:
    path: Path
    folders: tuple[str, ...] = ()  # Those below the place that the user gave.

    @property
    def partition_folders(self) -> list[str]:
        return [name for name in self.folders if "=" in name]

    def partition(self, options: FilePass) -> Partition:
        """A chosen column may also come from a folder above the place."""
        if options.columns is None:
            return _values(self.partition_folders)
        values = _values([name for name in self.path.parent.parts if "=" in name])
        return {name: value for name, value in values.items() if name in options.columns}


def _values(folders: list[str]) -> Partition:
    pairs = (map(unquote, name.split("=", 1)) for name in folders)
    return {key: None if value == _NULL else value for key, value in pairs}


def find_files(options: FilePass, troubles: dict[Path, str]) -> Iterator[Found]:
    """A file that is reached in two ways comes twice. Adds to `troubles` what it cannot enter."""
    given = options.files
    log_of = cache(committed_files)

    @cache
    def table_around(folder: Path) -> set[Path] | None:
        log = log_of(folder)
        return log if log is not None or folder == folder.parent else table_around(folder.parent)

    places = [given] if isinstance(given, str | os.PathLike) else given
    for place in (os.fspath(each) for each in places):
        if os.path.isfile(place):
            yield Found(Path(place).absolute())
            continue
        if os.path.isdir(place):
            depth, matches = len(Path(place).parts), [place]
        elif place == glob.escape(place) and not options.wait:
            raise InvalidArgument(f"there is no file or folder {place!r}")
        else:
            fixed = itertools.takewhile(lambda name: name == glob.escape(name), Path(place).parts)
            depth, matches = len(list(fixed)), sorted(glob.glob(place, recursive=True))
        for match in map(Path, matches):
            if any(map(_HIDDEN.search, set(match.parts) - set(Path(place).parts))):
                continue
            for path in _walk(match, (), troubles) if match.is_dir() else [match]:
                table = table_around(folder := Path(os.path.abspath(path.parent)))
                if table is None or folder / path.name in table:
                    yield Found(path.absolute(), path.parent.parts[depth:])


def _walk(folder: Path, above: tuple[str, ...], troubles: dict[Path, str]) -> Iterator[Path]:
    if (real := os.path.realpath(folder)) in above:  # A link that leads back up.
        return
    try:
        entries = sorted(os.scandir(folder), key=lambda entry: entry.name)
    except FileNotFoundError:
        return
    except OSError as error:
        troubles[folder] = f"cannot be listed: {error.strerror}"
        return
    for entry in entries:
        if _HIDDEN.search(entry.name):
            continue
        if os.path.isdir(entry) if entry.is_symlink() else entry.is_dir():
            yield from _walk(Path(entry.path), (*above, real), troubles)
        else:
            yield Path(entry.path)
