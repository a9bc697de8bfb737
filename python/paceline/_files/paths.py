"""Where a data file is: on a disk, or in a bucket. Whatever reads one takes either."""

import errno
import fnmatch
import io
import os
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path, PurePath
from typing import IO, Any, Literal, cast

from paceline._files.s3 import S3, SCHEME, ObjectStatus

READ_AHEAD_BYTES = 4 << 20  # They take about as long as the wait for their first.


@dataclass(frozen=True)
class ObjectPath:
    """As much of a Path as a pass needs. With a `version`, it stands for that one only."""

    s3: S3 = field(compare=False)
    whole_name: str  # BUCKET/KEY
    version: ObjectStatus | None = field(default=None, compare=False)

    def __str__(self) -> str:
        return SCHEME + self.whole_name

    def __truediv__(self, name: str) -> "ObjectPath":
        return self.joinpath(name)

    def joinpath(self, *names: str) -> "ObjectPath":
        return ObjectPath(self.s3, "/".join([self.whole_name, *names]))

    @property
    def parts(self) -> tuple[str, ...]:
        return tuple(self.whole_name.split("/"))

    @property
    def parent(self) -> "ObjectPath":
        return ObjectPath(self.s3, self.whole_name.rsplit("/", 1)[0])

    @property
    def name(self) -> str:
        return self.parts[-1]

    @property
    def suffix(self) -> str:
        return PurePath(self.name).suffix

    def glob(self, pattern: str) -> Iterator["ObjectPath"]:
        """Of the objects right in this folder."""
        for name, version in self.s3.objects(self.whole_name + "/"):
            path = ObjectPath(self.s3, name, version)
            if path.parent == self and fnmatch.fnmatchcase(path.name, pattern):
                yield path

    def stat(self) -> ObjectStatus:
        return self.version or self.s3.stat(self.whole_name)

    lstat = stat

    def open(self, mode: Literal["rb"], buffering: int = READ_AHEAD_BYTES) -> IO[bytes]:
        raw = _OpenObject(self)
        return io.BufferedReader(raw, buffering) if buffering else cast(IO[bytes], raw)

    def read_bytes(self) -> bytes:
        with self.open("rb") as file:
            return file.read()


class _OpenObject(io.RawIOBase):
    def __init__(self, path: ObjectPath) -> None:
        self._path, self._version, self._at = path, path.stat(), 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        at = offset + (0, self._at, self._version.st_size)[whence]
        if at < 0:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        self._at = at
        return at

    def read(self, size: int = -1) -> bytes:
        whole, start, path = self._version.st_size, self._at, self._path
        end = whole if size < 0 else min(start + size, whole)
        if end <= start:
            return b""
        data, self._at = path.s3.read(path.whole_name, self._version, start, end), end
        return data

    def readall(self) -> bytes:
        return self.read()

    def readinto(self, buffer: Any) -> int:
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)


FilePath = Path | ObjectPath
Status = os.stat_result | ObjectStatus


def path_of(text: str, s3: S3) -> FilePath:
    return ObjectPath(s3, text.removeprefix(SCHEME)) if text.startswith(SCHEME) else Path(text)


def whole_path(path: Path) -> Path:
    """The same from any working folder. Only links before a ".." are followed, as by WholePath."""
    end = max((at + 1 for at, name in enumerate(path.parts) if name == ".."), default=0)
    return Path(*path.parts[:end]).resolve().joinpath(*path.parts[end:]) if end else path.absolute()


def latest(path: FilePath) -> FilePath:
    """For an object, the version that its bucket has now."""
    return path if isinstance(path, Path) else replace(path, version=path.s3.stat(path.whole_name))


def is_there(path: FilePath) -> bool:
    """A link counts, wherever it leads."""
    try:
        latest(path).lstat()
    except OSError:
        return False
    return True
