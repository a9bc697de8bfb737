"""A file that a listing has found, and the names that a listing skips."""

import re
from dataclasses import dataclass
from functools import cached_property

from paceline._files.data_file import stamp_of
from paceline._files.partitions import Partition, last_keys, values_in
from paceline._files.paths import FilePath, Status
from paceline._files.survey import shown

Troubles = dict[FilePath | str, str]  # What a listing had to leave out, and why.

UNFINISHED = (
    "is named as if it were unfinished. If it is whole, rename it or give the pass its path"
)

_HIDDEN = re.compile(r"^[._]|\.tmp$", re.IGNORECASE)
# How Hadoop, rsync, rclone, browsers and editors name unfinished files. So may finished ones be.
_UNFINISHED = re.compile(
    r"~$|[._]gstmp$|\.(temp|part|partial|filepart|_copying_|in-?progress|incomplete|uploading|aria2"
    r"|(cr)?download(ing)?)$",
    re.IGNORECASE,
)
# A partition's value may end in any word. These few may also mean that it is being written.
_STAGED = re.compile(r"\.(tmp|_copying_|in-?progress)$", re.IGNORECASE)


@dataclass(frozen=True)
class Found:
    path: FilePath
    folders: tuple[str, ...]  # Those below the place that the user gave.
    status: Status
    links: tuple[str, ...] = ()  # The names of all that lead to it, if there are several.
    real_folders: tuple[str, ...] = ()  # All above it with no links, if its place has a "..".

    @cached_property
    def stamp(self) -> int:
        return stamp_of(self.path, self.status)

    @cached_property
    def shown(self) -> str:
        return shown(str(self.path))

    @property
    def place(self) -> tuple[str, ...]:
        """The way to the folder that `folders` are in."""
        return self.path.parts[: max(len(self.path.parts) - len(self.folders) - 1, 1)]

    @cached_property
    def partition(self) -> Partition:
        """The one that it lies in, whether the pass is given that or its table."""
        return values_in(last_keys(self.path.parent.parts)) | values_in(self.folders)

    @property
    def other_partitions(self) -> list[Partition]:
        """Those that it would lie in if the pass were given a folder further up, and the one that
        releases up to 0.10.0 found by `real_folders`."""
        keys = [name for name in self.path.parent.parts if "=" in name]
        own = self.partition
        wider = (values_in(keys[first:]) for first in reversed(range(len(keys))))
        real = values_in(last_keys(self.real_folders)) | values_in(self.folders)
        former = [real] if self.real_folders and real != own else []
        return [each for each in wider if len(each) > len(own)] + former


def is_skipped(path: FilePath, is_folder: bool, troubles: Troubles) -> bool:
    name = path.name
    is_partition = is_folder and "=" in name and not name.startswith(".")
    if not is_partition and _HIDDEN.search(name):
        return True
    if is_unfinished := bool((_STAGED if is_partition else _UNFINISHED).search(name)):
        troubles[path] = UNFINISHED
    return is_unfinished
