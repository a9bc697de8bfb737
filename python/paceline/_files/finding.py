"""Finds a pass's files, and opens none."""

import glob
import itertools
import os
import stat
from collections import defaultdict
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
from paceline._files.order import order_of_name
from paceline._files.paths import FilePath, whole_path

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
    objects: dict[FilePath, Found] = {}
    for file in (file for place in in_buckets.values() for file in place.find(troubles)):
        # Of places that overlap, the one that gives it more columns counts.
        if file.path not in objects or len(file.partition) > len(objects[file.path].partition):
            objects[file.path] = file
    # Later on, a file that is gone may have been trained. If not, the job sets it aside.
    if is_first and not options.wait:
        _name_empty_places(places, in_buckets, troubles)
    on_disk = _find_on_disk([each for each in places if each not in in_buckets], troubles)
    return [*on_disk, *objects.values()]


def _name_empty_places(
    places: list[str], in_buckets: dict[str, BucketPlace], troubles: Troubles
) -> None:
    def is_empty(place: str) -> bool:
        if place in in_buckets:
            return in_buckets[place].is_empty
        pattern = _pattern(place)[0]
        return not os.path.exists(place) and not any(glob.iglob(pattern, recursive=True))

    is_plain = {each: each == glob.escape(each) for each in places}
    if places and all(is_plain[each] and is_empty(each) for each in places):
        raise InvalidArgument(f"there is no file or folder {places[0]!r}")
    for each in filter(is_empty, places if len(places) > 1 else ()):
        cause = "is not there" if is_plain[each] else "matches no file"
        troubles[each if each in in_buckets else Path(each)] = cause


def _find_on_disk(places: list[str], troubles: Troubles) -> list[_OnDisk]:
    files, links = _list(places, troubles)
    reals = _real_paths(files, links)
    if any(_keys_in(real) != _keys_in(os.fspath(path)) for path, real in reals.items()):
        # A file that came meanwhile may have been seen only by a link, and so in no partition or in
        # the wrong one. A second listing has all the paths of the files that the first one saw.
        seen = set(reals.values())
        files, links = _list(places, troubles)
        reals = _real_paths(files, links)
        files = [file for file in files if reals[file.path] in seen]
    return _without_links(files)


def _real_paths(files: list[_OnDisk], links: set[Path]) -> dict[Path, str]:
    real_folder = cache(os.path.realpath)

    def real(path: Path) -> str:
        folder, name = os.path.split(path)
        return os.path.realpath(path) if path in links else os.path.join(real_folder(folder), name)

    return {file.path: real(file.path) for file in files}


def _keys_in(path: str) -> list[str]:
    return [name for name in path.split(os.sep)[:-1] if "=" in name]


def _list(places: list[str], troubles: Troubles) -> tuple[list[_OnDisk], set[Path]]:
    """Every path to a file, and those among them that are links themselves."""
    links: set[Path] = set()
    files: list[_OnDisk] = []
    logs = _LogsOnDisk()
    for place in places:
        for path, folders in _paths_in(place, logs, troubles):
            try:
                if stat.S_ISLNK((status := path.lstat()).st_mode):
                    links.add(whole_path(path))
                    status = path.stat()
            except FileNotFoundError:
                if path.is_symlink():
                    troubles[whole_path(path)] = DANGLING
                continue
            except OSError as error:
                troubles[path] = describe(error)
                continue
            if stat.S_ISREG(status.st_mode):
                real = path.parent.resolve().parts if ".." in path.parts else ()
                files.append(_OnDisk(whole_path(path), folders, status, real_folders=real))
    return files, links


def _without_links(files: list[_OnDisk]) -> list[_OnDisk]:
    alike = defaultdict(list)
    for file in files:
        alike[file.status.st_ino, file.status.st_size, file.status.st_mtime_ns].append(file)
    same: dict[object, list[_OnDisk]] = defaultdict(list)
    for file in files:
        status = file.status
        key: object = file.path
        if len(alike[status.st_ino, status.st_size, status.st_mtime_ns]) > 1:
            # Some mounts of object stores have no inodes to speak of, and no hard links.
            key = (status.st_dev, status.st_ino) if status.st_nlink > 1 else file.path.resolve()
        same[key].append(file)

    return [file for links in same.values() for file in _one_a_partition(links)]


def _one_a_partition(links: list[_OnDisk]) -> list[_OnDisk]:
    """Links in two partitions give other rows, as copies there would. A path is only another way
    to the file if it leads through another listed one, as `day=latest` does, or if it gives fewer
    columns. A real path goes before a link."""
    if len(links) == 1:
        return links
    names, most = (
        tuple(each.path.name for each in links),
        max(len(each.partition) for each in links),
    )
    kept: dict[frozenset[tuple[str, str | None]], _OnDisk] = {}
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


class _LogsOnDisk(Logs):
    def __init__(self) -> None:
        super().__init__(lambda folder: os.path.isdir(str(folder)))
        self.of = cache(self._of)

    def _of(self, folder: Path) -> tuple[set[FilePath] | None, Path]:
        """The committed files, and the folder's path among them: it may be reached by a link."""
        for each in whole_path(folder), Path(os.path.realpath(folder)):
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
        pattern, depth = _pattern(place)
        matches = glob.glob(pattern, recursive=True)
        matches.sort(key=lambda match: [*map(order_of_name, Path(match).parts)])
    for match in map(Path, matches):
        is_folder = match.is_dir()
        steps = [(match, is_folder), *((each, True) for each in match.parents)]
        if any(each.name not in own and is_skipped(each, kind, troubles) for each, kind in steps):
            continue
        if is_folder:
            committed, folder = logs.of(match)
            logged = (Path(str(each)) for each in committed or ())
            inside = (each for each in logged if each.is_relative_to(folder))
            name_missing((each for each in inside if not each.exists()), troubles)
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


def _walk(folder: Path, above: tuple[str, ...], troubles: Troubles) -> Iterator[Path]:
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
        if not is_skipped(path, is_folder, troubles):
            yield from _walk(path, (*above, real), troubles) if is_folder else [path]
