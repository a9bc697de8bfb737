"""How releases before 0.8.0 knew a file and cut it into items, for passes that they began."""

import hashlib
import itertools
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any

from paceline._files.data_file import Pulse, Unusable, blocks_of, number_of, on_disk
from paceline._files.parquet import arrow
from paceline._files.partitions import values_in
from paceline._files.paths import FilePath
from paceline._files.survey import Message, short
from paceline._files.text import Text, cut
from paceline._files.unpacking import Streams, open_unpacked, unpacker_of

_SAMPLE_BYTES = 16 << 10
_LONGEST_FIRST_LINE = 1 << 20
_OPENING_BYTES = 64
_HEAD_ROWS = 256
_MOST_PARTITION_KEYS = 8
_PACKED_PIECE_BYTES = 1 << 20
_ITEMS_PER_PACKED_BYTE = 16
_LARGEST_UNPACKED_PIECE = 256 << 20


def former_keys(path: FilePath, names: Iterable[str], rows: int | None) -> Message:
    """The FormerKeys of ledger.proto, for Parquet with so many `rows`, or else for text."""
    status, mark = path.stat(), mark_of(path)
    keys: Message = {
        "names": [f"{short(name)}#{mark}#1" for name in dict.fromkeys(names)],
        "path": short(str(path)),
        "contents": number_of(f"{mark} {status.st_mtime_ns}".encode()),
    }
    size = b"%d" % status.st_size
    if rows is not None:
        return keys | {"items": rows, "layout": number_of(b"%s %s" % (size, _footer_of(path)))}
    items = status.st_size * (_ITEMS_PER_PACKED_BYTE if unpacker_of(path) else 1)
    return keys | {"items": items, "layout": number_of(size), "opening": _opening_of(path)}


def former_hashes(path: FilePath, pulse: Pulse) -> Message:
    """The rest of those keys, which tell files with the same two ends apart."""
    if _is_small(path):
        return {}
    whole = hashlib.sha256()
    for block in blocks_of(path, pulse):
        whole.update(block)
    return {"sample": _number(mark_of(path)), "whole": _number(whole.hexdigest())}


def mark_of(path: FilePath, size: int | None = None) -> str:
    """A hash of its size and of both its ends, or of those that it had at that size."""
    with path.open("rb", buffering=_SAMPLE_BYTES) as file:
        start = file.read(_SAMPLE_BYTES)[:size]
        size = file.seek(0, os.SEEK_END) if size is None else size
        file.seek(size - len(start))
        return _digest(b"%d %s%s" % (size, start, file.read(len(start))))


def start_of_growth(path: FilePath, origins: list[Message]) -> int:
    """The bytes that the file's part left out, as lines of its shorter forms. 0 if in doubt."""
    mark, size = _number(mark_of(path)), path.stat().st_size
    own = [each for each in origins if int(each["mark"]) == mark]
    if len(own) != 1 or unpacker_of(path):
        return 0

    def shared(extent: Message) -> int:
        items = int(extent["items"])
        is_start = items <= size and _number(mark_of(path, items)) == int(extent["mark"])
        return items if is_start else 0

    extents = [own[0][key] for key in ("at_place", "at_inode") if key in own[0]] + own[0]["kin"]
    least, most = shared(own[0]["at_place"]), max(map(shared, extents))
    if not least or most == size or least < most < _OPENING_BYTES:
        return 0
    with path.open("rb") as file:
        return file.seek(most - 1) + len(file.readline())


def former_traces(path: FilePath, rows: int | None, pulse: Pulse) -> list[str]:
    """More names for its FormerKeys, which outlast a new name, time and packing."""
    if rows is None:
        marks = [_unpacked_mark_of(path, pulse)] if unpacker_of(path) else []
    else:
        marks = _heads_of(path, rows) if rows and _is_small(path) else []
    return [f"#{mark}#1" for mark in marks]


class FormerPackedText(Text):
    """A piece was 1 MiB of the compressed bytes, and had the lines that those complete."""

    def __init__(self, path: FilePath, header: bool) -> None:
        super().__init__(path, 0, header, in_order=True)
        pieces = cut(path.stat().st_size, _PACKED_PIECE_BYTES)
        self.sizes = [_ITEMS_PER_PACKED_BYTE * each for each in pieces]
        self._next_piece = len(self.sizes)
        self._first_with_lines: int | None = None

    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        lines = self._unpack_up_to(piece)
        return lines, piece == self._first_with_lines

    def _all_pieces(self) -> Iterator[bytes]:
        unpacker = unpacker_of(self.path)
        assert unpacker is not None
        streams, text = Streams(unpacker), bytearray()
        with self.path.open("rb") as file:
            for piece in range(len(self.sizes)):
                for block in streams.feed(file.read(_PACKED_PIECE_BYTES)):
                    text += block
                    if len(text) > _LARGEST_UNPACKED_PIECE:
                        raise Unusable("unpacks to more than the release that began it could hold")
                end = len(text) if piece == len(self.sizes) - 1 else text.rfind(b"\n") + 1
                if end and self._first_with_lines is None:
                    self._first_with_lines = piece
                lines = bytes(text[:end])
                del text[:end]
                yield lines


def _is_small(path: FilePath) -> bool:
    """Whether its two ends are all of it."""
    return path.stat().st_size <= 2 * _SAMPLE_BYTES


def _unpacked_mark_of(path: FilePath, pulse: Pulse) -> str:
    with open_unpacked(path) as file:
        start = end = file.read(_SAMPLE_BYTES)
        size = len(start)
        while block := file.read(_PACKED_PIECE_BYTES):
            pulse()
            end, size = (end + block)[-_SAMPLE_BYTES:], size + len(block)
    return _digest(b"%d %s%s" % (size, start, end))


def _heads_of(path: FilePath, rows: int) -> list[str]:
    """Hashes of its first rows with each choice of its folders, which the pass's options made."""
    if not (first_rows := _first_rows_of(path, min(rows, _HEAD_ROWS))):
        return []
    folders = sorted(list(values_in(path.parent.parts).items())[-_MOST_PARTITION_KEYS:])
    text = repr(first_rows)
    return [
        _digest(f"({list(chosen)!r}, {text})".encode())
        for count in range(len(folders) + 1)
        for chosen in itertools.combinations(folders, count)
    ]


def _first_rows_of(path: FilePath, count: int) -> list[Any]:
    rows: list[Any] = []
    # Not every value has a form in Python, and such a table had no head.
    with (
        on_disk(path, lambda: None) as local,
        suppress(Exception),
        arrow().parquet.ParquetFile(local) as file,
    ):
        for batch in file.iter_batches(count, use_threads=False):
            rows += zip(*map(_values_of, batch.columns), strict=True)
            if len(rows) >= count:
                return rows[:count]
    return []


def _values_of(column: Any) -> Any:
    """Python's times have no nanoseconds, and what pyarrow gives instead depends on pandas."""
    pa = arrow()
    is_time = pa.types.is_temporal(column.type) and column.type.bit_width == 64
    return (column.view(pa.int64()) if is_time else column).to_pylist()


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:24]


def _number(hexadecimal: str) -> int:
    return int(hexadecimal[:16], 16) | 2


def _footer_of(path: FilePath) -> bytes:
    with path.open("rb") as file:
        end = file.seek(-8, os.SEEK_END)
        length = int.from_bytes(file.read(4), "little")
        file.seek(max(end - length, 0))
        return file.read(length)


def _opening_of(path: FilePath) -> int:
    with open_unpacked(path) as file:
        line, rest = file.readline(_LONGEST_FIRST_LINE), file.read(_OPENING_BYTES)
    return number_of(line + rest) if line.endswith(b"\n") and len(rest) == _OPENING_BYTES else 0
