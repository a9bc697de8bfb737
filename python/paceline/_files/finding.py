"""Finds a pass's files, and opens none."""

import glob
import itertools
import json
import os
import re
import stat
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache, cached_property
from pathlib import Path

from paceline._errors import InvalidArgument
from paceline._files import stream_log
from paceline._files.data_file import describe, number_of, stamp_of
from paceline._files.options import FilePass
from paceline._files.order import order_of_name
from paceline._files.partitions import Partition, last_keys, values_in
from paceline._files.survey import shown

# How Spark, Hadoop, rsync, rclone, browsers and editors name markers and unfinished files.
_HIDDEN = re.compile(
    r"^[._]|~$|[._]gstmp$"
    r"|\.(tmp|temp|part|partial|filepart|_copying_|in-?progress|incomplete|uploading|aria2"
    r"|(cr)?download(ing)?)$",
    re.IGNORECASE,
)
# A partition's value may end in any word. These few may also mean that it is being written.
_STAGED = re.compile(r"\.(tmp|_copying_|in-?progress)$", re.IGNORECASE)

DANGLING = "is a link to a file that is not there"


@dataclass(frozen=True)
class Found:
    path: Path
    folders: tuple[str, ...]  # Those below the place that the user gave.
    status: os.stat_result
    links: tuple[str, ...] = ()  # The names of all that lead to it, if there are several.
    unread: tuple[str, ...] = ()  # The keys of `folders` that the pass's `columns` leave out.

    @cached_property
    def stamp_on_disk(self) -> int:
        return stamp_of(self.path, self.status)

    @cached_property
    def stamp(self) -> int:
        """The job wants no read of a file whose stamp it knows, so this also covers the unread
        keys, for which a read gives a hash of their own."""
        if not self.unread:
            return self.stamp_on_disk
        return number_of(json.dumps([self.stamp_on_disk, *self.unread]).encode())

    @cached_property
    def shown(self) -> str:
        return shown(self.path)

    @property
    def place(self) -> Path:
        """The folder that `folders` are in."""
        return Path(*self.path.parts[: max(len(self.path.parts) - len(self.folders) - 1, 1)])

    @property
    def partition(self) -> Partition:
        """The one that it lies in, whether the pass is given that or its table."""
        return values_in(last_keys(self.path.parent.parts)) | values_in(self.folders)

    @property
    def wider_partitions(self) -> list[Partition]:
        """Those that it would lie in if the pass were given a folder further up."""
        keys = [name for name in self.path.parent.parts if "=" in name]
        own = self.partition
        partitions = (values_in(keys[first:]) for first in reversed(range(len(keys))))
        return [each for each in partitions if len(each) > len(own)]


def find_files(options: FilePass, troubles: dict[Path, str], is_first: bool) -> list[Found]:
    """Each file once, however many paths lead to it. Adds to `troubles` what it cannot reach."""
    places = options.places()
    # Later on, a file that is gone may have been trained. If not, the job sets it aside.
    if is_first and not options.wait:
        absent = [each for each in places if each == glob.escape(each) and not os.path.exists(each)]
        if absent and len(absent) == len(places):
            raise InvalidArgument(f"there is no file or folder {absent[0]!r}")
        troubles |= {Path(each): "is not there" for each in absent}
        for each in places if len(places) > 1 else ():
            if not os.path.exists(each) and not any(glob.iglob(_pattern(each)[0], recursive=True)):
                troubles.setdefault(Path(each), "matches no file")
    files, links = _list(places, troubles)
    reals = _real_paths(files, links)
    if any(_keys_in(real) != _keys_in(os.fspath(path)) for path, real in reals.items()):
        # A file that came meanwhile may have been seen only by a link, and so in no partition or in
        # the wrong one. A second listing has all the paths of the files that the first one saw.
        seen = set(reals.values())
        files, links = _list(places, troubles)
        reals = _real_paths(files, links)
        files = [file for file in files if reals[file.path] in seen]
    files = _without_links(files)
    return files if options.columns is None else _with_unread(files, options.columns)


def _with_unread(files: list[Found], columns: Sequence[str]) -> list[Found]:
    unread = {
        folders: tuple(sorted(values_in(folders).keys() - set(columns)))
        for folders in {file.folders for file in files}
    }
    return [replace(file, unread=unread[file.folders]) for file in files]


def _real_paths(files: list[Found], links: set[Path]) -> dict[Path, str]:
    real_folder = cache(os.path.realpath)

    def real(path: Path) -> str:
        folder, name = os.path.split(path)
        return os.path.realpath(path) if path in links else os.path.join(real_folder(folder), name)

    return {file.path: real(file.path) for file in files}


def _keys_in(path: str) -> list[str]:
    return [name for name in path.split(os.sep)[:-1] if "=" in name]


def _list(places: list[str], troubles: dict[Path, str]) -> tuple[list[Found], set[Path]]:
    """Every path to a file, and those among them that are links themselves."""
    links: set[Path] = set()
    files: list[Found] = []
    logs = _Logs()
    for place in places:
        for path, folders in _paths_in(place, logs, troubles):
            try:
                if stat.S_ISLNK((status := path.lstat()).st_mode):
                    links.add(_absolute(path))
                    status = path.stat()
            except FileNotFoundError:
                if path.is_symlink():
                    troubles[_absolute(path)] = DANGLING
                continue
            except OSError as error:
                troubles[path] = describe(error)
                continue
            if stat.S_ISREG(status.st_mode):
                files.append(Found(_absolute(path), folders, status))
    return files, links


def _absolute(path: Path) -> Path:
    """The same from any working folder."""
    return path.parent.resolve() / path.name if ".." in path.parts else path.absolute()


def _without_links(files: list[Found]) -> list[Found]:
    alike = defaultdict(list)
    for file in files:
        alike[file.status.st_ino, file.status.st_size, file.status.st_mtime_ns].append(file)
    same: dict[object, list[Found]] = defaultdict(list)
    for file in files:
        status = file.status
        key: object = file.path
        if len(alike[status.st_ino, status.st_size, status.st_mtime_ns]) > 1:
            # Some mounts of object stores have no inodes to speak of, and no hard links.
            key = (status.st_dev, status.st_ino) if status.st_nlink > 1 else file.path.resolve()
        same[key].append(file)

    return [file for links in same.values() for file in _one_a_partition(links)]


def _one_a_partition(links: list[Found]) -> list[Found]:
    """Links in two partitions give other rows, as copies there would. A path is only another way
    to the file if it leads through another listed one, as `day=latest` does, or if it gives fewer
    columns. A real path goes before a link."""
    if len(links) == 1:
        return links
    names, most = (
        tuple(each.path.name for each in links),
        max(len(each.partition) for each in links),
    )
    kept: dict[frozenset[tuple[str, str | None]], Found] = {}
    fullest = [each for each in links if len(each.partition) == most]
    routes = {each.path: _route(each.path) for each in fullest}
    for file in sorted(
        fullest, key=lambda each: (each.path.is_symlink(), each.path != _entry(each.path))
    ):
        route = routes[file.path]
        if not any(other < route for other in routes.values()):
            kept.setdefault(frozenset(file.partition.items()), replace(file, links=names))
    return list(kept.values())


def _entry(path: Path) -> Path:
    """The name in its real folder, which may itself be a link."""
    return path.parent.resolve() / path.name


def _route(path: Path) -> set[Path]:
    """The real file, and the links on the way to it. Those above its partitions do not count."""
    table = Path(*itertools.takewhile(lambda name: "=" not in name, path.parent.parts))
    return {path.resolve(), *_links_in(table.resolve() / path.relative_to(table))}


def _links_in(path: Path) -> Iterator[Path]:
    for each in path, *path.parents:
        if each.is_symlink():
            yield (link := _entry(each))
            yield from _links_in(link.parent / link.readlink())


class _Logs:
    """Knows the folders whose files count only if a log says so. It serves for one listing."""

    def __init__(self) -> None:
        self._around = cache(self._find_around)
        self.of = cache(self._of)

    def _of(self, folder: Path) -> tuple[set[Path] | None, Path]:
        """The committed files, and the folder's path among them: it may be reached by a link."""
        for each in Path(os.path.abspath(folder)), Path(os.path.realpath(folder)):
            if (committed := self._around(each)) is not None:
                break
        return committed, each

    def _find_around(self, folder: Path) -> set[Path] | None:
        _refuse_table(folder)
        if os.path.isdir(folder / stream_log.LOG):
            return stream_log.committed_files(folder)
        return None if folder == folder.parent else self._around(folder.parent)


def _refuse_table(folder: Path) -> None:
    """A table deletes, updates and compacts by writing old rows to new files."""
    if os.path.isdir(folder / "_delta_log"):
        raise InvalidArgument(
            f"{folder} is a Delta table, so its files are not just its rows. Write "
            f"paceline.TablePass(name, {str(folder)!r}, batch). Under the same name, it goes on "
            "with a pass that FilePass began before release 0.8.0"
        )
    metadata = folder / "metadata"
    is_iceberg = os.path.isdir(metadata) and any(metadata.glob("*.metadata.json"))
    if is_iceberg or os.path.isdir(folder / ".hoodie"):
        raise InvalidArgument(
            f"{folder} is {'an Iceberg' if is_iceberg else 'a Hudi'} table, so its files are not "
            "just its rows. Write its rows out as plain Parquet, or give the pass a list of the "
            "table's live files"
        )


def _paths_in(
    place: str, logs: _Logs, troubles: dict[Path, str]
) -> Iterator[tuple[Path, tuple[str, ...]]]:
    """Each with its folders below the place."""
    if os.path.isfile(place):
        yield Path(place), ()
        return
    own = Path(place).parts
    if os.path.isdir(place):
        depth, matches = len(own), [place]
    else:
        pattern, depth = _pattern(place)
        matches = glob.glob(pattern, recursive=True)
        matches.sort(key=lambda match: [*map(order_of_name, Path(match).parts)])
    for match in map(Path, matches):
        is_folder = match.is_dir()
        steps = [(match, is_folder), *((each, True) for each in match.parents)]
        if any(each.name not in own and _is_skipped(each, kind, troubles) for each, kind in steps):
            continue
        if is_folder:
            committed, folder = logs.of(match)
            for path in committed or ():
                if path.is_relative_to(folder) and not path.exists():
                    troubles[path] = "is in its table's log, but is gone"
        for path in _walk(match, (), troubles) if is_folder else [match]:
            committed, folder = logs.of(path.parent)
            if committed is None or folder / path.name in committed:
                yield path, path.parent.parts[depth:]


def _pattern(place: str) -> tuple[str, int]:
    """For glob, with the count of its plain names. A folder that is there is no pattern."""
    names, depth = Path(place).parts, 0
    for name in names:
        if name != glob.escape(name) and not os.path.isdir(Path(*names[: depth + 1])):
            break
        depth += 1
    pattern = str(Path(*map(glob.escape, names[:depth]), *names[depth:]))
    return pattern + os.sep * place.endswith(os.sep) if names else place, depth


def _is_skipped(path: Path, is_folder: bool, troubles: dict[Path, str]) -> bool:
    name = path.name
    if not is_folder or "=" not in name or name.startswith("."):
        return bool(_HIDDEN.search(name))
    if is_staged := bool(_STAGED.search(name)):
        troubles[path] = "is named as an unfinished folder. If it is whole, give the pass its path"
    return is_staged


def _walk(folder: Path, above: tuple[str, ...], troubles: dict[Path, str]) -> Iterator[Path]:
    if (real := os.path.realpath(folder)) in above:  # A link that leads back up.
        return
    try:
        entries = sorted(os.scandir(folder), key=lambda entry: order_of_name(entry.name))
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
