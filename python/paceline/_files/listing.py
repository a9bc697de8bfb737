"""Names a pass's files, so that the job knows them again when they move, grow or are linked."""

import ctypes
import hashlib
import os
import stat
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from paceline import _native
from paceline._files.data_file import DataFile, NotWhole, Unusable
from paceline._files.finding import Found, find_files
from paceline._files.formats import open_file
from paceline._files.options import FilePass
from paceline._files.parquet import Parquet, type_of_partition

# Text does not show whether it is whole, so it must have been left alone for so long.
QUIET_SECONDS = 1.0
# A file that is empty, unreadable or ends in mid-line may be half written for so long.
_STALL_SECONDS = 10.0
_SECONDS_TO_READ_AGAIN = 60.0  # After an error of the file system.
_NAME_BYTES = 200


@dataclass
class Entry:
    """One file, however many paths lead to it."""

    found: Found
    status: os.stat_result
    quiet_since: float
    file: DataFile | None = None
    trouble: str = ""  # Why it cannot be trained as it is.
    unreachable_until: float = 0
    links: list[str] = field(default_factory=list)  # Its base names.
    aliases: list[bytes] = field(default_factory=list)

    @property
    def stamp(self) -> tuple[int, int, int]:
        return self.status.st_ino, self.status.st_size, self.status.st_mtime_ns

    @property
    def contents(self) -> int:
        """A rename or a link keeps the time. Another file with the same two ends has its own."""
        mark = self.file.mark if self.file else ""
        return number(hashlib.sha256(f"{mark} {self.status.st_mtime_ns}".encode()).hexdigest())


class Listing:
    def __init__(self, options: FilePass) -> None:
        self._options = options
        self._of_tables: bool | None = None
        self.entries: dict[Path, Entry] = {}
        self.files: dict[bytes, tuple[Entry, DataFile]] = {}  # By the name of their part.
        self.unfinished: list[Path] = []  # They are still being written.
        self.troubles: dict[Path, str] = {}

    def refresh(self) -> None:
        troubles: dict[Path, str] = {}
        by_inode: dict[object, Entry] = {}
        for found in find_files(self._options, troubles):
            try:
                status = found.path.stat()
            except FileNotFoundError:
                continue
            except OSError as error:
                troubles[found.path] = describe(error)
                continue
            if not stat.S_ISREG(status.st_mode):
                continue
            # Some mounts of object stores have no inodes to speak of, and no hard links.
            key = status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns
            inode = key if status.st_nlink > 1 else os.path.realpath(found.path)
            if inode not in by_inode:
                by_inode[inode] = self._look_at(found, status)
            by_inode[inode].links.append(found.path.name)
        self.entries = {entry.found.path: entry for entry in by_inode.values()}
        self.unfinished = [path for path, entry in self.entries.items() if _is_unfinished(entry)]
        troubles |= {path: entry.trouble for path, entry in self.entries.items() if entry.trouble}
        self.troubles = troubles
        self._name(self._trainable())

    def forget(self, path: Path) -> None:
        self.entries.pop(path, None)

    def note_unreachable(self, path: Path, cause: str) -> None:
        if entry := self.entries.get(path):
            entry.file, entry.trouble = None, cause
            entry.unreachable_until = time.monotonic() + _SECONDS_TO_READ_AGAIN
        self.files = {name: each for name, each in self.files.items() if each[0] is not entry}

    def to_c(self) -> _native.Handle:
        names = list(self.files)
        if (seed := self._options.shuffle) is not None:
            names.sort(key=lambda name: hashlib.sha256(b"%d %s" % (seed, name)).digest())
        parts = []
        for name in names:
            entry, file = self.files[name]
            aliases = (ctypes.c_char_p * len(entry.aliases))(*entry.aliases)
            part = _native.File(
                _native.Part(name, sum(file.sizes)), entry.contents, aliases, len(aliases)
            )
            if not file.is_table:
                part.place, part.mark = short(str(file.path)), number(file.mark)
                part.inode = entry.status.st_ino
            parts.append(part)
        return _native.Handle("listing_of_files", (_native.File * len(parts))(*parts), len(parts))

    def _look_at(self, found: Found, status: os.stat_result) -> Entry:
        # The writer's clock may be ahead of ours.
        entry = Entry(found, status, min(time.time(), status.st_mtime))
        if (earlier := self.entries.get(found.path)) and earlier.stamp == entry.stamp:
            entry, earlier.links = earlier, []
        if entry.file or not status.st_size or time.monotonic() < entry.unreachable_until:
            return entry
        quiet = time.time() - entry.quiet_since
        try:
            file = open_file(found.path, status.st_size, self._options)
            patience = QUIET_SECONDS if file.seems_whole() else _STALL_SECONDS
            if (file.is_table and file.is_unchanged()) or quiet >= patience:
                entry.file, entry.trouble = file, ""
        except FileNotFoundError:
            pass
        except NotWhole as error:
            entry.trouble = str(error) if quiet >= _STALL_SECONDS else ""
        except (Unusable, OSError) as error:
            entry.trouble = describe(error)
        return entry

    def _trainable(self) -> list[tuple[Entry, DataFile]]:
        """A loop's batches are all tables or all lines, whichever has more bytes at first."""
        files = [(entry, entry.file) for entry in self.entries.values() if entry.file]
        if self._of_tables is None and files:
            self._of_tables = sum(each.size * (2 * each.is_table - 1) for _, each in files) > 0
        for _, file in files:
            if file.is_table != self._of_tables:
                kind = "Parquet" if self._of_tables else "text"
                self.troubles[file.path] = f"is not {kind}, as the others are"
        if self._of_tables:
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


def _is_unfinished(entry: Entry) -> bool:
    is_empty_for_good = not entry.status.st_size and (
        time.time() - entry.quiet_since >= _STALL_SECONDS
    )
    return not (entry.file or entry.trouble or is_empty_for_good)


def describe(error: Exception) -> str:
    return f"cannot be read: {error.strerror}" if isinstance(error, OSError) else str(error)


def number(digest: str) -> int:
    """64 bits of it. 0 and 1 mean none and unknown."""
    return int(digest[:16], 16) | 2


def short(text: str) -> bytes:
    """Its end, as valid UTF-8."""
    return os.fsencode(text)[-_NAME_BYTES:].decode(errors="ignore").encode()
