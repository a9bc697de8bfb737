"""Text that lives on in another file: it has grown, or a rotation has moved, copied or packed it.

The job names the lengths that a file may begin with. Only the bytes say whether it does.
"""

import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from paceline import _native
from paceline._files.data_file import Unusable, mark_of, marks_of_stream, number
from paceline._files.formats import open_file
from paceline._files.options import FilePass
from paceline._files.text import SHORTEST_PROOF, PackedText, PlainText, Text

_SUFFIXES = re.compile(r"(?<=.)([.-]\d[\d_.T-]*|\.old)?(\.(gz|bz2|xz))?$")


def family_of(path: Path) -> Path:
    """The path that it had before any rotation, such as `a.log` for `a.log.2.gz`."""
    return path.with_name(_SUFFIXES.sub("", path.name, count=1))


def relatives_of(path: Path) -> list[Path]:
    """Newest first, whether or not they are among the pass's files."""
    family, found = family_of(path), []
    with suppress(OSError):
        for name in os.listdir(path.parent):
            other = path.with_name(name)
            if name.startswith(family.name) and other != path and family_of(other) == family:
                with suppress(OSError):
                    found.append((-other.stat().st_mtime_ns, other))
    return [other for _, other in sorted(found)]


class Overlap:
    """How much of a file belongs to earlier parts. Every worker must come to the same answer."""

    def __init__(self, file: Text, part: _native.File, name: Path) -> None:
        kin = [(each.items, each.mark) for each in part.kin[: part.kin_count]]
        at_place, at_inode = ((each.items, each.mark) for each in (part.at_place, part.at_inode))
        stored = _stored(file, [*kin, at_place, at_inode])
        if part.whole:  # It only looks like the file that had its mark.
            stored.discard((part.part.items, part.mark))
        unpacked = _unpacked(file, kin)
        # Those that came after the latest at this path are its growth, or its successors.
        latest = {at_place, at_inode, *kin[kin.index(at_place) if at_place in kin else 0 :]}
        # A deleted file's inode soon goes to another, which may have the same few bytes.
        is_twin = at_inode != at_place and at_inode[0] == part.part.items
        trusted = latest if family_of(name) == name else {*latest, *kin}
        trusted = trusted - {at_inode} if is_twin else trusted
        proof = SHORTEST_PROOF * file.items_per_byte
        sizes = [each[0] for each in stored if each in trusted or each[0] >= proof]
        if isinstance(file, PackedText) and not stored & {at_place, at_inode}:
            # Its numbered twin need not be a rotation, unless a compressed log lies beside it.
            log = file.path.with_name(family_of(name).name + name.suffix)
            is_rotated = log != file.path and log.exists()
            sizes = [size for size in sizes if is_rotated or proof <= size < part.part.items]
        self.known_bytes = max(sizes, default=0) // file.items_per_byte
        self.known_text = max((size for size, _ in unpacked), default=0)
        self.replaces = bool(at_place[1]) and not (stored | unpacked) & latest


def holds(path: Path, extent: _native.Extent, options: FilePass) -> bool:
    """Whether the file begins with that text, as it was stored or once it is unpacked."""
    with suppress(OSError, Unusable):
        if isinstance(file := open_file(path, path.stat().st_size, options), Text):
            wanted = [(extent.items, extent.mark)]
            return bool(_stored(file, wanted) or _unpacked(file, wanted))
    return False


def starts_of(path: Path, part: _native.File, options: FilePass) -> Iterator[Text]:
    """The start of the file, in each way that it may be that part."""
    with suppress(OSError, Unusable):
        if not isinstance(file := open_file(path, path.stat().st_size, options), Text):
            return
        items = part.part.items
        if isinstance(start := open_file(path, items // file.items_per_byte, options), Text):
            yield start
        if isinstance(file, PackedText) and _unpacked(file, [(items, part.mark)]):
            yield _Unpacked(file, items, options)


class _Unpacked(PlainText):
    """Plain text that was compressed before all of it was trained. Its pieces come in any order."""

    def __init__(self, packed: PackedText, size: int, options: FilePass) -> None:
        self._copy = tempfile.NamedTemporaryFile(prefix="paceline-")  # noqa: SIM115
        for block in packed.blocks():
            self._copy.write(block)
        self._copy.flush()
        super().__init__(Path(self._copy.name), size, options)
        self.holder = packed.path


def _stored(file: Text, extents: Iterable[tuple[int, int]]) -> set[tuple[int, int]]:
    """One may be longer than the part, if a worker's listing came late."""
    return {
        (items, mark)
        for items, mark in set(extents)
        if items and number(mark_of(file.path, items // file.items_per_byte)) == mark
    }


def _unpacked(file: Text, extents: list[tuple[int, int]]) -> set[tuple[int, int]]:
    if not isinstance(file, PackedText):
        return set()
    found = set()
    with suppress(Unusable):  # Then its lines are not trained either.
        for size, mark in marks_of_stream(file.blocks(), {items for items, _ in extents if items}):
            found.add((size, number(mark)))
    return found.intersection(extents)
