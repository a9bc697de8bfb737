"""Where a data file is: on a disk, or in a bucket. Whatever reads one takes either."""

import fnmatch
import io
import os
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path, PurePath
from typing import IO, Literal, cast

from paceline._files.s3 import S3, SCHEME, ObjectStatus

READ_AHEAD_BYTES = 1 << 20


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
        raw = self.s3.open(self.whole_name, self.stat())
        return io.BufferedReader(raw, buffering) if buffering else cast(IO[bytes], raw)

    def read_bytes(self) -> bytes:
        with self.open("rb") as file:
            return file.read(self.stat().st_size)


FilePath = Path | ObjectPath
Status = os.stat_result | ObjectStatus


def path_of(text: str, s3: S3) -> FilePath:
    return ObjectPath(s3, text.removeprefix(SCHEME)) if text.startswith(SCHEME) else Path(text)


def latest(path: FilePath) -> FilePath:
    """For an object, the version that its bucket has now."""
    return path if isinstance(path, Path) else replace(path, version=path.s3.stat(path.whole_name))
