"""Finds a pass's files, and opens none."""

import glob
import itertools
import os
import stat
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path

from paceline._errors import InvalidArgument
from paceline._files.data_file import describe
from paceline._files.finding_objects import BucketPlace
from paceline._files.found import Found, Troubles, is_skipped
from paceline._files.logs import Logs, name_missing
from paceline._files.options import FilePass
from paceline._files.paths import FilePath

DANGLING = "is a link to a file that is not there"


@dataclass(frozen=True)
class _OnDisk(Found):
    path: Path
    status: os.stat_result


def find_files(
    options: FilePass, in_buckets: dict[str, BucketPlace], troubles: Troubles, is_first: bool
) -> list[Found]:
    """Each file once, however many paths lead to it. Adds to `troubles` what it cannot reach."""
    places = options.places()
    files: list[Found] = []
    absent: list[str] = []
    logs = _LogsOnDisk()
    for place in places:
        if in_bucket := in_buckets.get(place):
            files += in_bucket.find(troubles)
            is_absent = in_bucket.is_absent
        else:
            files += _files_in(place, logs, troubles)
            is_absent = place == glob.escape(place) and not os.path.exists(place)
        if is_absent:
            absent.append(place)
    # Later on, a file that is gone may have been trained. If not, the job sets it aside.
    if is_first and not options.wait:
        if absent and len(absent) == len(places):
            raise InvalidArgument(f"there is no file or folder {absent[0]!r}")
        troubles |= dict.fromkeys(absent, "is not there")
    return _without_links(files)


def _files_in(place: str, logs: "_LogsOnDisk", troubles: Troubles) -> Iterator[Found]:
    for path, folders in _paths_in(place, logs, troubles):
        try:
            status = path.stat()
        except FileNotFoundError:
            if path.is_symlink():
                troubles[_absolute(path)] = DANGLING
            continue
        except OSError as error:
            troubles[path] = describe(error)
            continue
        if stat.S_ISREG(status.st_mode):
            yield _OnDisk(_absolute(path), folders, status)


def _absolute(path: Path) -> Path:
    """The same from any working folder."""
    return path.parent.resolve() / path.name if ".." in path.parts else path.absolute()


def _without_links(files: list[Found]) -> list[Found]:
    def looks(file: _OnDisk) -> tuple[int, int, int]:
        return file.status.st_ino, file.status.st_size, file.status.st_mtime_ns

    alike = Counter(looks(file) for file in files if isinstance(file, _OnDisk))
    same: dict[object, list[Found]] = defaultdict(list)
    for file in files:
        key: object = file.path
        if isinstance(file, _OnDisk) and alike[looks(file)] > 1:
            status = file.status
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
    on_disk = [each for each in fullest if isinstance(each, _OnDisk)]
    if not on_disk:  # One object, under places that overlap.
        return fullest[:1]
    routes = {each.path: _route(each.path) for each in on_disk}
    for file in sorted(
        on_disk, key=lambda each: (each.path.is_symlink(), each.path != _entry(each.path))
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


class _LogsOnDisk(Logs):
    def __init__(self) -> None:
        super().__init__(lambda folder: os.path.isdir(str(folder)))
        self.of = cache(self._of)

    def _of(self, folder: Path) -> tuple[set[FilePath] | None, Path]:
        """The committed files, and the folder's path among them: it may be reached by a link."""
        for each in Path(os.path.abspath(folder)), Path(os.path.realpath(folder)):
            if (committed := self.around(each)) is not None:
                break
        return committed, each


def _paths_in(
    place: str, logs: _LogsOnDisk, troubles: Troubles
) -> Iterator[tuple[Path, tuple[str, ...]]]:
    """Each with its folders below the place."""
    if os.path.isfile(place):
        yield Path(place), ()
        return
    own = Path(place).parts
    if os.path.isdir(place):
        depth, matches = len(own), [place]
    else:
        depth = len(list(itertools.takewhile(lambda name: name == glob.escape(name), own)))
        matches = sorted(glob.glob(place, recursive=True))
    for match in map(Path, matches):
        is_folder = match.is_dir()
        steps = [(match, is_folder), *((each, True) for each in match.parents)]
        if any(each.name not in own and is_skipped(each, kind, troubles) for each, kind in steps):
            continue
        if is_folder:
            committed, folder = logs.of(match)
            inside = (each for each in committed or () if Path(str(each)).is_relative_to(folder))
            name_missing((each for each in inside if not os.path.exists(str(each))), troubles)
        for path in _walk(match, (), troubles) if is_folder else [match]:
            committed, folder = logs.of(path.parent)
            if committed is None or folder / path.name in committed:
                yield path, path.parent.parts[depth:]


def _walk(folder: Path, above: tuple[str, ...], troubles: Troubles) -> Iterator[Path]:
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
        if not is_skipped(path, is_folder, troubles):
            yield from _walk(path, (*above, real), troubles) if is_folder else [path]
