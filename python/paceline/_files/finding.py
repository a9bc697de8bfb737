"""Finds the paths of a pass's files."""

import glob
import itertools
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from urllib.parse import unquote

from paceline._errors import InvalidArgument
from paceline._files.options import FilePass
from paceline._files.table_logs import TableLog, read_log

# How Spark, Hadoop, rsync, rclone, browsers and editors name markers and unfinished files.
_HIDDEN = re.compile(
    r"^[._]|~$|[._]gstmp$"
    r"|\.(tmp|temp|part|partial|filepart|_copying_|in-?progress|incomplete|uploading|aria2"
    r"|(cr)?download(ing)?)$",
    re.IGNORECASE,
)
# A partition's value may end in any word. These few may also mean that it is being written.
_STAGED = re.compile(r"\.(tmp|_copying_|in-?progress)$", re.IGNORECASE)
_NULL = "__HIVE_DEFAULT_PARTITION__"

Partition = dict[str, str | None]


@dataclass(frozen=True)
class Found:
    path: Path
    folders: tuple[str, ...] = ()  # Those below the place that the user gave.
    logged: Partition = field(default_factory=dict)  # By its table's log.
    cleaned: Path | None = None  # See TableLog.

    @property
    def partition_folders(self) -> list[str]:
        return [name for name in self.folders if "=" in name]

    def count_keys(self) -> int:
        return sum("=" in name for name in self.path.parent.parts)

    def partition(self, options: FilePass) -> Partition:
        """A chosen column may also come from a folder above the place."""
        values = _values([name for name in self.path.parent.parts if "=" in name])
        if options.columns is None:
            above = (
                _values([name for name in self.path.parent.resolve().parts if "=" in name])
                if self.logged
                else {}
            )
            logged = {name: value for name, value in self.logged.items() if name not in above}
            return logged | _values(self.partition_folders)
        return {
            name: value for name, value in (self.logged | values).items() if name in options.columns
        }


def _values(folders: list[str]) -> Partition:
    pairs = (map(unquote, name.split("=", 1)) for name in folders)
    return {key: None if value == _NULL else value for key, value in pairs}


def find_files(options: FilePass, troubles: dict[Path, str], is_first: bool) -> Iterator[Found]:
    """A file that is reached in two ways comes twice. Adds to `troubles` what it cannot enter."""
    given = options.files
    log_of = cache(read_log)

    @cache
    def table_around(folder: Path) -> TableLog | None:
        log = log_of(folder)
        return log if log is not None or folder == folder.parent else table_around(folder.parent)

    @cache
    def log_for(folder: Path) -> tuple[TableLog | None, Path]:
        """With the folder's path in that table. It may have been reached by a link."""
        for each in Path(os.path.abspath(folder)), Path(os.path.realpath(folder)):
            if (log := table_around(each)) is not None:
                break
        return log, each

    places = [
        os.fspath(each) for each in ([given] if isinstance(given, str | os.PathLike) else given)
    ]
    # Later on, a file that is gone may have been trained. If not, the job sets it aside.
    if is_first and not options.wait:
        absent = [each for each in places if each == glob.escape(each) and not os.path.exists(each)]
        if absent and len(absent) == len(places):
            raise InvalidArgument(f"there is no file or folder {absent[0]!r}")
        troubles |= {Path(each): "is not there" for each in absent}
    for place in places:
        if os.path.isfile(place):
            yield Found(Path(place).absolute())
            continue
        if os.path.isdir(place):
            depth, matches = len(Path(place).parts), [place]
        else:
            fixed = itertools.takewhile(lambda name: name == glob.escape(name), Path(place).parts)
            depth, matches = len(list(fixed)), sorted(glob.glob(place, recursive=True))
        for match in map(Path, matches):
            is_folder, own = match.is_dir(), Path(place).parts
            steps = [(match, is_folder), *((each, True) for each in match.parents)]
            if any(
                each.name not in own and _is_skipped(each, kind, troubles) for each, kind in steps
            ):
                continue
            log, folder = log_for(match) if is_folder else (None, match)
            if log is not None:
                troubles |= dict.fromkeys(log.missing(folder), "is in its table's log, but is gone")
            for path in _walk(match, (), troubles) if is_folder else [match]:
                log, folder = log_for(path.parent)
                logged = {} if log is None else log.partition_of(folder / path.name)
                if logged is not None:
                    cleaned = log.cleaned if log else None
                    yield Found(path.absolute(), path.parent.parts[depth:], logged, cleaned)


def _is_skipped(path: Path, is_folder: bool, troubles: dict[Path, str]) -> bool:
    name = path.name
    if not is_folder or "=" not in name or name.startswith((".", "_")):
        return bool(_HIDDEN.search(name))
    if is_staged := bool(_STAGED.search(name)):
        troubles[path] = "is named as an unfinished folder. If it is whole, give the pass its path"
    return is_staged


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
        path = Path(entry.path)
        is_folder = os.path.isdir(entry) if entry.is_symlink() else entry.is_dir()
        if not _is_skipped(path, is_folder, troubles):
            yield from _walk(path, (*above, real), troubles) if is_folder else [path]
