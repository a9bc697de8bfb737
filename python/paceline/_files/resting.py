"""Tells which files may still be being written. Text cannot show that it is whole.

Nor can compressed text, since bgzip and pbzip2 write many streams, each of which might be the last.
"""

import os
import re
import time
from contextlib import suppress
from pathlib import Path
from typing import ClassVar

from paceline._files.data_file import Pulse, Unusable, has_stamp
from paceline._files.formats import TEXT, kind_of
from paceline._files.found import Found

REST_SECONDS = 10.0
# A file server stamps writes by its own clock, so a time this recent does not prove a rest. A day
# covers years of drift, and a clock that was set to the time of any zone.
_SECONDS_OF_SKEW = 24 * 3600.0
_SECONDS_BETWEEN_GLANCES = 0.1
RESTLESS = (
    "is still being written. A pass does not follow a file that grows: give it only finished "
    "files, such as a log's rotated ones"
)

# How `aws s3` names a download, whose ranges come in any order. A date is a rotated log's.
_DOWNLOAD = re.compile(r"\.(?!(19|20)\d{6}$)[0-9a-fA-F]{8}$")


class Rest:
    """Watches the files of one listing after another."""

    # Stamps whose times do not prove it. All loops share them, so that no epoch waits again.
    _rested: ClassVar[set[int]] = set()

    def __init__(self) -> None:
        self._quiet_since: dict[int, float] = {}  # By stamp, for those that have not rested.
        self._awaited_since: dict[str, float] = {}  # By path.
        self._unfinished: set[int] = set()  # Stamps of young files that were found wanting.
        self._misdated: set[str] = set()  # Paths that have changed though their time is old.
        self._looked_at = 0.0

    def look(self, files: list[Found]) -> None:
        now, earlier = time.time(), self._quiet_since
        self._quiet_since, self._looked_at = {}, time.monotonic()
        for file in files:
            age = 0 if file.shown in self._misdated else now - file.status.st_mtime
            is_old = age >= REST_SECONDS + _SECONDS_OF_SKEW
            if file.stamp in self._rested or (is_old and not _may_be_growing(file)):
                continue
            if file.stamp in earlier:
                since = earlier[file.stamp]
            elif is_old or _cannot_show_its_end(file):
                self._unfinished.add(file.stamp)
                since = now if file.status.st_size else now - max(age, 0)
            else:
                since = now - max(age, 0)
            if now - since < REST_SECONDS:
                self._quiet_since[file.stamp] = since
            else:
                self._rested.add(file.stamp)
        self._unfinished &= self._quiet_since.keys()
        self._awaited_since = {
            file.shown: self._awaited_since.get(file.shown, now)
            for file in files
            if self.is_young(file)
        }

    def watch(self, file: Found, pulse: Pulse) -> None:
        """Until it has rested or changed. It looks unfinished, so its time may be wrong.

        The files behind it wait too, and so keep their order.
        """
        while file.stamp not in self._rested and isinstance(file.path, Path):
            is_over = time.monotonic() >= self._looked_at + REST_SECONDS
            if not is_as_found(file):
                self._misdated.add(file.shown)
                return
            if is_over:
                self.note_rested(file.stamp)
            else:
                pulse()
                time.sleep(_SECONDS_BETWEEN_GLANCES)

    def is_young(self, file: Found) -> bool:
        return file.stamp in self._quiet_since

    def note_rested(self, stamp: int) -> None:
        self._rested.add(stamp)
        self._unfinished.discard(stamp)
        self._quiet_since.pop(stamp, None)

    def note_unfinished(self, file: Found) -> None:
        """It is left alone until it changes or has rested."""
        self._unfinished.add(file.stamp)

    def is_unfinished(self, file: Found) -> bool:
        return file.stamp in self._unfinished

    def is_restless(self, file: Found) -> bool:
        """Whether it has changed again after it should have been at rest."""
        return (
            self.is_young(file)
            and self._quiet_since[file.stamp] > self._awaited_since[file.shown] + REST_SECONDS
        )


def _may_be_growing(file: Found) -> bool:
    """Text, however old it seems, unless its file server's own clock has seen it rest."""
    if not isinstance(status := file.status, os.stat_result) or file.path.suffix == ".parquet":
        return False
    return status.st_ctime - status.st_mtime < REST_SECONDS


def is_as_found(file: Found) -> bool:
    return has_stamp(file.path, file.stamp)


def refuse_download(file: Found) -> None:
    download = _DOWNLOAD.search(file.path.name)
    if download and not download[0][1:].isdigit():
        raise Unusable("is named as an unfinished download. Rename it if it is whole")


def _cannot_show_its_end(file: Found) -> bool:
    if not file.status.st_size or _DOWNLOAD.search(file.path.name):
        return True
    with suppress(OSError, Unusable), file.path.open("rb", buffering=0) as opened:
        # A download in ranges leaves holes, whose zeros Parquet may well take for values.
        has_holes = os.lseek(opened.fileno(), 0, os.SEEK_HOLE) < file.status.st_size
        return has_holes or kind_of(file.path) == TEXT
    return False
