"""A file that a listing has found, and the names that a listing skips."""

import json
import re
from dataclasses import dataclass
from functools import cached_property

from paceline._files.data_file import number_of, stamp_of
from paceline._files.partitions import Partition, last_keys, values_in
from paceline._files.paths import FilePath, Status
from paceline._files.survey import shown

Troubles = dict[FilePath | str, str]  # What a listing had to leave out, and why.

# How Spark, Hadoop, rsync, rclone, browsers and editors name markers and unfinished files.
_HIDDEN = re.compile(
    r"^[._]|~$|[._]gstmp$"
    r"|\.(tmp|temp|part|partial|filepart|_copying_|in-?progress|incomplete|uploading|aria2"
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
        return shown(str(self.path))

    @property
    def place(self) -> tuple[str, ...]:
        """The way to the folder that `folders` are in."""
        return self.path.parts[: max(len(self.path.parts) - len(self.folders) - 1, 1)]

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


def is_skipped(path: FilePath, is_folder: bool, troubles: Troubles) -> bool:
    name = path.name
    if not is_folder or "=" not in name or name.startswith("."):
        return bool(_HIDDEN.search(name))
    if is_staged := bool(_STAGED.search(name)):
        troubles[path] = "is named as an unfinished folder. If it is whole, give the pass its path"
    return is_staged
