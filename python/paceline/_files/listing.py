"""Names a pass's files, so that the job knows them again when they move, grow or are linked."""

import ctypes
import hashlib
import os
import re
import stat
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

from paceline import _native
from paceline._files.data_file import DataFile, NotWhole, Unusable, digest, number
from paceline._files.finding import Found, find_files
from paceline._files.formats import open_file
from paceline._files.growth import Growth
from paceline._files.options import FilePass
from paceline._files.parquet import Parquet, type_of_partition
from paceline._files.rotation import family_of
from paceline._files.text import PackedText, Text

# Text does not show whether it is whole, so it must have been left alone for so long.
QUIET_SECONDS = 1.0
# A file that is empty, unreadable or ends in mid-line may be half written for so long.
_STALL_SECONDS = 10.0
_SECONDS_TO_READ_AGAIN = 60.0  # After an error of the file system.
_NAME_BYTES = 200
# How `aws s3` names a download, whose ranges come in any order. A date is a rotated log's.
_DOWNLOAD = re.compile(r"\.(?!(19|20)\d{6}$)[0-9a-fA-F]{8}$")


@dataclass
class Entry:
    """One file, however many paths lead to it."""

    found: Found
    status: os.stat_result
    quiet_since: float
    order: int  # In which it was found.
    file: DataFile | None = None
    trouble: str = ""  # Why it cannot be trained as it is.
    unreachable_until: float = 0
    is_doubtful: bool = False  # It has been found to look unfinished.
    links: list[str] = field(default_factory=list)  # Its base names.
    aliases: list[bytes] = field(default_factory=list)
    whole: int = 0  # See digests.py.
    head: int = 0
    has_news: bool = False  # The next listing is to have those two.

    @property
    def copy(self) -> int:
        """Changes whenever it is written, replaced or renamed, even by tools that keep the time."""
        if self.file and self.file.is_partial:
            return number(self.file.mark)
        return number(digest(b"%d %d %d " % _stamp(self.status)[1:] + short(self.found.path.name)))

    @property
    def contents(self) -> int:
        """A rename or a link keeps the time. Another file with the same two ends has its own."""
        mark = self.file.mark if self.file else ""
        if self.file and self.file.is_partial:
            return number(mark)
        return number(hashlib.sha256(f"{mark} {self.status.st_mtime_ns}".encode()).hexdigest())


class Listing:
    def __init__(self, options: FilePass) -> None:
        self._options = options
        self.of_tables: bool | None = None
        self._is_first = True
        self._unsettled: list[Path] = []  # They changed during the listing.
        self._growths: dict[Path, Growth] = {}
        self.entries: dict[Path, Entry] = {}
        self.files: dict[bytes, tuple[Entry, DataFile]] = {}  # By the name of their part.
        self.unfinished: list[Path] = []  # They are still being written.
        self.troubles: dict[Path, str] = {}

    def refresh(self) -> None:
        troubles: dict[Path, str] = {}
        files: dict[tuple[int, int], list[Entry]] = defaultdict(list)
        for order, found in enumerate(find_files(self._options, troubles, self._is_first)):
            try:
                status = found.path.stat()
            except FileNotFoundError:
                continue
            except OSError as error:
                troubles[found.path] = describe(error)
                continue
            if stat.S_ISREG(status.st_mode):
                # The writer's clock may be ahead of ours.
                entry = Entry(found, status, min(time.time(), status.st_mtime), order)
                files[status.st_size, status.st_mtime_ns].append(entry)
        self._is_first, self._unsettled = False, []
        entries = [entry for alike in files.values() for entry in self._tell_apart(alike)]
        entries.sort(key=lambda entry: entry.order)
        self.entries = {entry.found.path: entry for entry in entries}
        self.unfinished = [path for path, entry in self.entries.items() if _is_unfinished(entry)]
        self.unfinished += self._unsettled
        troubles |= {path: entry.trouble for path, entry in self.entries.items() if entry.trouble}
        self.troubles = troubles
        self._name(self._trainable())

    def forget(self, path: Path) -> None:
        self.entries.pop(path, None)
        self._growths.pop(path, None)

    def note_unreachable(self, path: Path, cause: str) -> None:
        if entry := self.entries.get(path):
            entry.file, entry.trouble = None, cause
            entry.unreachable_until = time.monotonic() + _SECONDS_TO_READ_AGAIN
        self.files = {name: each for name, each in self.files.items() if each[1].path != path}

    def in_order(self) -> list[bytes]:
        names = list(self.files)
        if (seed := self._options.shuffle) is not None:
            names.sort(key=lambda name: hashlib.sha256(b"%d %s" % (seed, name)).digest())
        return names

    def to_c(self) -> _native.Handle:
        parts = [part_of(name, *self.files[name]) for name in self.in_order()]
        return _native.Handle("listing_of_files", (_native.File * len(parts))(*parts), len(parts))

    def _tell_apart(self, alike: list[Entry]) -> list[Entry]:
        """Of one size and time. They may be links, or a file that moved during the walk."""
        by_inode: dict[object, list[Entry]] = defaultdict(list)
        for each in alike:
            if len(alike) > 1 and not is_as_listed(each):
                self._unsettled.append(each.found.path)
                continue
            # Some mounts of object stores have no inodes to speak of, and no hard links.
            inode = each.status.st_dev, each.status.st_ino
            is_linked = each.status.st_nlink > 1
            by_inode[inode if is_linked else os.path.realpath(each.found.path)].append(each)
        entries = []
        for links in by_inode.values():
            entry = self._recall(max(links, key=lambda each: each.found.count_keys()))
            entry.links = [each.found.path.name for each in links]
            entries.append(entry)
        for entry in entries:
            self._open(entry)
        # A move to another disk first makes a copy, and then deletes the file.
        twins = defaultdict(list)
        for entry in entries:
            if entry.file:
                twins[
                    (entry.found.path.name, entry.file.mark, *entry.found.partition_folders)
                ].append(entry)
        for entry in (each for same in twins.values() if len(same) > 1 for each in same):
            if 0 <= time.time() - entry.status.st_ctime < QUIET_SECONDS:
                entry.file = None
        return entries

    def _recall(self, entry: Entry) -> Entry:
        earlier = self.entries.get(entry.found.path)
        if earlier is None or _stamp(earlier.status) != _stamp(entry.status):
            return entry
        earlier.order, earlier.found = entry.order, entry.found
        return earlier

    def _open(self, entry: Entry) -> None:
        path, status = entry.found.path, entry.status
        if entry.file or not status.st_size or time.monotonic() < entry.unreachable_until:
            return
        quiet = time.time() - entry.quiet_since
        has_stalled = quiet >= _STALL_SECONDS
        try:
            if download := _DOWNLOAD.search(path.name):
                if not has_stalled:
                    return
                if not download[0][1:].isdigit():
                    raise Unusable("is named as an unfinished download. Rename it if it is whole")
            file = open_file(path, status.st_size, self._options)
            if not has_stalled:
                if quiet < QUIET_SECONDS and not file.is_table:
                    return
                entry.is_doubtful = entry.is_doubtful or not file.seems_whole()
            # Or its hash, its rows and its time may be those of different files.
            if (has_stalled or not entry.is_doubtful) and is_as_listed(entry):
                entry.file, entry.trouble = file, ""
        except FileNotFoundError:
            pass
        except NotWhole as error:
            entry.trouble = str(error) if has_stalled else ""
        except (Unusable, OSError) as error:
            entry.trouble = describe(error)

    def _growing(self) -> list[Entry]:
        """Each cut ends in a short batch, so only a pass that expects and trains those has any."""
        if not self._options.wait or self._options.drop_last:
            return []
        earlier, self._growths, growing = self._growths, {}, []
        for path, entry in self.entries.items():
            if not _is_unfinished(entry) or _DOWNLOAD.search(path.name):
                continue
            with suppress(OSError, Unusable):
                growth = earlier.get(path) or Growth(path, entry.status, self._options)
                growth.look(entry.status, self._is_unique)
                self._growths[path] = growth
                growing += [replace(entry, file=growth.lines)] if growth.lines else []
        return growing

    def _is_unique(self, lines: Text) -> bool:
        """No other file begins as it does. While a listing is unsettled, any may."""
        for path, entry in self.entries.items():
            with suppress(OSError, Unusable):
                other = entry.file or open_file(path, entry.status.st_size, self._options)
                if (
                    path != lines.path
                    and isinstance(other, Text)
                    and other.opening == lines.opening
                ):
                    return False
        return not self._unsettled

    def _trainable(self) -> list[tuple[Entry, DataFile]]:
        """A loop's batches are all tables or all lines, whichever has more bytes at first."""
        entries = [*self.entries.values(), *self._growing()]
        files = [(entry, entry.file) for entry in entries if entry.file]
        if self.of_tables is None and files:
            self.of_tables = sum(each.size * (2 * each.is_table - 1) for _, each in files) > 0
        for _, file in files:
            if file.is_table != self.of_tables:
                kind = "Parquet" if self.of_tables else "text"
                self.troubles[file.path] = f"is not {kind}, as the others are"
        if self.of_tables:
            self._complete_tables(files)
        return [(entry, file) for entry, file in files if file.path not in self.troubles]

    def _complete_tables(self, files: list[tuple[Entry, DataFile]]) -> None:
        tables = [
            (file, entry.found.partition(self._options))
            for entry, file in files
            if isinstance(file, Parquet)
        ]
        values = defaultdict(set)
        for _, partition in tables:
            for name, value in partition.items():
                values[name].add(value)
        types = {name: kind for file, _ in tables for name, kind in file.types.items()}
        types |= {name: type_of_partition(each) for name, each in values.items()}
        for file, partition in tables:
            try:
                file.complete(partition, types)
            except Unusable as error:
                self.troubles[file.path] = str(error)

    def _name(self, files: list[tuple[Entry, DataFile]]) -> None:
        """Release 0.2.0 named a file by any one of its links, and left out its partition."""
        copies = Counter[bytes]()
        self.files = {}
        for entry, file in files:
            folders = entry.found.partition_folders if file.is_table else []
            names = []
            for text in dict.fromkeys(["/".join([*folders, file.path.name]), *entry.links]):
                copies[stem := short(text) + f"#{file.mark}".encode()] += 1
                names.append(stem + b"#%d" % copies[stem])
            self.files[names[0]], entry.aliases = (entry, file), names[1:]


def part_of(name: bytes, entry: Entry, file: DataFile) -> _native.File:
    aliases = (ctypes.c_char_p * len(entry.aliases))(*entry.aliases)
    part = _native.File(_native.Part(name, sum(file.sizes)), entry.contents, aliases, len(aliases))
    part.place, part.inode = short(str(file.path)), entry.status.st_ino
    part.layout, part.copy = number(file.layout), entry.copy
    part.sample, part.changed = file.sample, entry.status.st_ctime_ns if file.sample else 0
    if entry.has_news:
        part.whole, part.head = entry.whole, entry.head
    if isinstance(file, Text):
        part.mark, part.family = number(file.mark), short(str(family_of(file.path)))
        part.packed = isinstance(file, PackedText)
        part.opening, part.partial = file.opening, file.is_partial
    return part


def _stamp(status: os.stat_result) -> tuple[int, int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def is_as_listed(entry: Entry) -> bool:
    try:
        return _stamp(entry.found.path.stat()) == _stamp(entry.status)
    except OSError:
        return False


def _is_unfinished(entry: Entry) -> bool:
    is_empty_for_good = not entry.status.st_size and (
        time.time() - entry.quiet_since >= _STALL_SECONDS
    )
    return not (entry.file or entry.trouble or is_empty_for_good)


def describe(error: Exception) -> str:
    return f"cannot be read: {error.strerror}" if isinstance(error, OSError) else str(error)


def short(text: str) -> bytes:
    """Its end, as valid UTF-8."""
    return os.fsencode(text)[-_NAME_BYTES:].decode(errors="ignore").encode()
