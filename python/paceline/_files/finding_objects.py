"""Finds a pass's files in a bucket."""

import fnmatch
import itertools
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

from paceline._errors import InvalidArgument
from paceline._files.found import Found, Troubles, is_skipped
from paceline._files.logs import Logs, name_missing
from paceline._files.order import order_of_name
from paceline._files.paths import FilePath, ObjectPath
from paceline._files.s3 import S3, SCHEME, ObjectStatus

_WILDCARD = re.compile(r"[*?[]")


class BucketPlace:
    """An object, a folder or a pattern that the user gave."""

    def __init__(self, url: str, s3: S3) -> None:
        self._url, self._s3 = url, s3
        self._name = url.removeprefix(SCHEME).rstrip("/")
        self._own = self._name.split("/")
        start, *rest = _WILDCARD.split(self._name)
        self._prefix = start if rest else f"{start}/"
        self._is_pattern = bool(rest)
        if not re.match(r"[^/]+/", self._prefix):
            raise InvalidArgument(f"write {url} as s3://BUCKET/KEY, with the bucket's whole name")
        self._objects: dict[str, ObjectStatus] = {}
        self._files: list[Found] = []
        self._troubles: Troubles = {}

    @property
    def is_empty(self) -> bool:
        """As of the latest `find`."""
        return not (self._files if self._is_pattern else self._objects)

    def find(self, troubles: Troubles) -> list[Found]:
        # Requests cost money, and choosing takes some more. Most listings bring nothing new.
        try:
            if (objects := self._list()) != self._objects:
                self._troubles = {}
                self._files, self._objects = list(self._choose(objects)), objects
        except OSError as error:
            raise InvalidArgument(f"cannot list {self._url}: {error.strerror}") from error
        troubles |= self._troubles
        return self._files

    def _list(self) -> dict[str, ObjectStatus]:
        may_be_object = "/" in self._name and not self._url.endswith("/") and not self._is_pattern
        with suppress(OSError):  # Some tools mark a folder by an empty object.
            if may_be_object and (status := self._s3.stat(self._name)).st_size:
                return {self._name: status}
        return dict(self._s3.objects(self._prefix))

    def _choose(self, objects: dict[str, ObjectStatus]) -> Iterator[Found]:
        paths = [ObjectPath(self._s3, name, version) for name, version in objects.items()]
        if status := objects.get(self._name):
            yield Found(ObjectPath(self._s3, self._name, status), (), status)
            return
        folders = {name for folder in {each.parent for each in paths} for name in _way_to(folder)}
        is_pattern = self._is_pattern and self._name not in folders
        depth = self._prefix.count("/") if is_pattern else len(self._own)
        holds = self._matcher(is_pattern)
        logs = Logs(lambda folder: self._is_folder(folder, folders))
        for path in sorted(paths, key=lambda each: [*map(order_of_name, each.parts)]):
            if not path.name or not holds(path) or self._is_hidden(path):
                continue
            committed = logs.around(path.parent)
            if committed is None or path in committed:
                yield Found(path, path.parent.parts[depth:], path.stat())
        # Its log may be all that a table has.
        if not is_pattern:
            logs.around(ObjectPath(self._s3, self._name))
        name_missing(filter(holds, logs.all_committed - set(paths)), self._troubles)

    def _matcher(self, is_pattern: bool) -> Callable[[FilePath], bool]:
        """Tells whether the place stands for a file, or for a folder above it."""
        if not is_pattern:
            return lambda path: self._name in _way_to(path)
        names = [*self._own, *["*"] * self._url.endswith("/")]  # A slash asks for folders.
        return lambda path: _begins_with(path.parts, names)

    def _is_hidden(self, path: ObjectPath, is_folder: bool = False) -> bool:
        if path.parent != path and self._is_hidden(path.parent, is_folder=True):
            return True
        return path.name not in self._own and is_skipped(path, is_folder, self._troubles)

    def _is_folder(self, folder: FilePath, listed: set[str]) -> bool:
        name = "/".join(folder.parts)
        if name.startswith(self._prefix):
            return name in listed
        with suppress(PermissionError):  # The keys may be good for only the place itself.
            return any(self._s3.objects(f"{name}/", page=1))
        return False


def _way_to(path: FilePath) -> Iterator[str]:
    """The whole names of the folders above it, and its own."""
    return itertools.accumulate(path.parts, lambda above, name: f"{above}/{name}")


def _begins_with(names: Sequence[str], patterns: Sequence[str]) -> bool:
    if not patterns or not names:
        return not patterns
    if patterns[0] == "**":
        return _begins_with(names, patterns[1:]) or _begins_with(names[1:], patterns)
    return fnmatch.fnmatchcase(names[0], patterns[0]) and _begins_with(names[1:], patterns[1:])
