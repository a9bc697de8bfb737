"""Text with an example on each line, plain or compressed. Such a file may grow."""

import bz2
import itertools
import lzma
import zlib
from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from paceline._files.data_file import DataFile, Unusable, digest, number
from paceline._files.options import FilePass

_TEXT_PIECE_BYTES = 4 << 20
_PACKED_PIECE_BYTES = 1 << 20
_ITEMS_PER_PACKED_BYTE = 16  # So that an item seldom has several lines.
_LONGEST_LINE = 16 << 20
_LARGEST_UNPACKED_PIECE = 256 << 20
_BYTES_A_LINE_COSTS = 32
_UNPACK_BYTES = 1 << 20
_SHORTEST_STREAM = 20  # So many zeros after a stream may be another that was never written.
_OPENING_READ_BYTES = 4 << 10
_LONGEST_OPENING = 1 << 20
SHORTEST_PROOF = 64  # Two logs may well begin with the same few bytes.

UNPACKERS: dict[bytes, Callable[[], Any]] = {
    b"\x1f\x8b": partial(zlib.decompressobj, wbits=31),
    **{b"BZh%d" % level: bz2.BZ2Decompressor for level in range(1, 10)},
    b"\xfd7zXZ\0": lzma.LZMADecompressor,
}


class Text(DataFile):
    items_per_byte = 1
    known_bytes = 0  # Their lines belong to a shorter version of the file, and are left out.

    @cached_property
    def opening(self) -> int:
        """A hash of its first line, which may be a header, and of what comes next. Or 0."""
        start = b""
        with suppress(OSError, Unusable):
            for block in self._first_blocks():
                start += block
                end = start.find(b"\n", 0, _LONGEST_OPENING) + 1
                if end and len(start) >= end + SHORTEST_PROOF:
                    return number(digest(start[: end + SHORTEST_PROOF]))
                if not end and len(start) >= _LONGEST_OPENING:
                    break
        return 0

    def _first_blocks(self) -> Iterator[bytes]:
        with self.path.open("rb") as file:
            for first in range(0, self.size, _OPENING_READ_BYTES):
                yield file.read(min(_OPENING_READ_BYTES, self.size - first))

    def read(self, piece: int) -> list[str]:
        data, starts_file = self._whole_lines(piece)
        try:
            text = data.decode("utf-8-sig" if starts_file else "utf-8")
        except UnicodeDecodeError as error:
            raise Unusable("is neither Parquet nor UTF-8 text") from error
        if "\0" in text:
            raise Unusable("is neither Parquet nor UTF-8 text")
        lines = text.replace("\r\n", "\n").split("\n")
        is_unread = starts_file and self._options.header
        if (is_unread or not any(lines[1:2])) and starts_file and "\r" in lines[0].strip("\r"):
            raise Unusable("has lines that end in CR alone: save it with LF or CR LF")
        return list(filter(None, lines[1:] if is_unread else lines))

    @abstractmethod
    def _whole_lines(self, piece: int) -> tuple[bytes | bytearray, bool]:
        """The piece's lines, and whether the file's first is among them."""

    @staticmethod
    def pick(examples: list[str], order: Any) -> list[str]:
        return [examples[index] for index in order.tolist()]

    @staticmethod
    def join(slices: Sequence[list[str]]) -> list[str]:
        return list(itertools.chain.from_iterable(slices))


def _cut(size: int, most: int) -> list[int]:
    return [min(most, size - first) for first in range(0, size, most)]


def _check_line(length: int) -> None:
    if length >= _LONGEST_LINE:
        raise Unusable(f"has a line of over {_LONGEST_LINE >> 20} MiB")


class PlainText(Text):
    """A line belongs to the piece in which it starts."""

    def __init__(self, path: Path, size: int, options: FilePass) -> None:
        super().__init__(path, size, options)
        self.sizes = _cut(size, _TEXT_PIECE_BYTES)

    def seems_whole(self) -> bool:
        with self.path.open("rb") as file:
            file.seek(self.size - 1)
            return file.read(1) == b"\n" and super().seems_whole()

    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        end = piece * _TEXT_PIECE_BYTES + self.sizes[piece]
        begin = max(piece * _TEXT_PIECE_BYTES, self.known_bytes)
        with self.path.open("rb") as file:
            if begin > 0:
                file.seek(begin - 1)
                _check_line(len(skipped := file.readline(_LONGEST_LINE)))
                if begin < end and b"\0" in skipped[1:]:  # They may stand for lines of this piece.
                    raise Unusable("is neither Parquet nor UTF-8 text")
            data = file.read(max(end - file.tell(), 0))
            if data and not data.endswith(b"\n"):
                _check_line(len(rest := file.readline(_LONGEST_LINE)))
                data += rest
        return data, begin == 0


class _Streams:
    """Unpacks streams that follow one another, a little at a time."""

    def __init__(self, unpacker: Callable[[], Any]) -> None:
        self._new, self._unpacker = unpacker, unpacker()
        self._offset = self._zeros = 0
        self.checked = 0  # Up to the end of the last stream whose checksum has passed.

    def feed(self, packed: bytes) -> Iterator[bytes]:
        self._offset += len(packed)
        while True:
            if self._unpacker.eof:
                rest = packed.lstrip(b"\0")
                self._zeros, packed = self._zeros + len(packed) - len(rest), rest
                if self._zeros >= _SHORTEST_STREAM:
                    raise Unusable("cannot be unpacked: it has zeros in place of data")
                if not packed:
                    return
                self._unpacker, self._zeros = self._new(), 0
            try:
                text = self._unpacker.decompress(packed, _UNPACK_BYTES)
            except (OSError, zlib.error, lzma.LZMAError) as error:
                raise Unusable(f"cannot be unpacked: {error}") from error
            if self._unpacker.eof:
                self.checked = self._offset - len(self._unpacker.unused_data)
            yield text
            # Only zlib hands back the input that it has not come to.
            tail = getattr(self._unpacker, "unconsumed_tail", b"")
            packed = self._unpacker.unused_data if self._unpacker.eof else tail
            if not self._unpacker.eof and not packed and len(text) < _UNPACK_BYTES:
                return

    @property
    def at_an_end(self) -> bool:
        return bool(self._unpacker.eof)


class PackedText(Text):
    """A line belongs to the piece whose bytes complete it. Earlier pieces are unpacked as well."""

    reads_in_any_order = False
    items_per_byte = _ITEMS_PER_PACKED_BYTE
    known_text = 0  # As known_bytes, but of the plain file that it was made from.

    def __init__(
        self, path: Path, size: int, options: FilePass, unpacker: Callable[[], Any]
    ) -> None:
        super().__init__(path, size, options)
        self.sizes = [_ITEMS_PER_PACKED_BYTE * each for each in _cut(size, _PACKED_PIECE_BYTES)]
        self._unpacker = unpacker
        self._stream: Iterator[tuple[bytearray, bool]] = iter(())
        self._next_piece = len(self.sizes)
        self._damage: tuple[int, str] | None = None  # The first bad piece, and the cause.

    def seems_whole(self) -> bool:
        last = b"\n"
        with suppress(Unusable):
            for block in self.blocks():
                last = block or last
            return last.endswith(b"\n")
        return False

    def _first_blocks(self) -> Iterator[bytes]:
        streams = _Streams(self._unpacker)
        for packed in super()._first_blocks():
            yield from streams.feed(packed)

    def release(self) -> None:
        self._stream, self._next_piece = iter(()), len(self.sizes)

    def blocks(self, streams: _Streams | None = None) -> Iterator[bytes]:
        """The text of all streams that begin within the size, even if one ends beyond it."""
        streams = streams or _Streams(self._unpacker)
        with self.path.open("rb") as file:
            while (left := self.size - file.tell()) > 0 or not streams.at_an_end:
                packed = file.read(min(left, _UNPACK_BYTES) if left > 0 else _UNPACK_BYTES)
                if not packed:
                    raise Unusable("is cut short")
                for block in streams.feed(packed):
                    yield block
                    if streams.checked >= self.size:
                        return

    def _find_damage(self) -> tuple[int, str]:
        """Most damage shows only in the checksum at a stream's end."""
        streams = _Streams(self._unpacker)
        try:
            for _ in self.blocks(streams):
                pass
        except Unusable as error:
            return min(streams.checked // _PACKED_PIECE_BYTES, len(self.sizes) - 1), str(error)
        return len(self.sizes), ""

    def _whole_lines(self, piece: int) -> tuple[bytes | bytearray, bool]:
        if self.known_bytes >= self.size:
            return b"", False
        self._damage = self._damage or self._find_damage()
        if piece >= self._damage[0]:
            raise Unusable(self._damage[1])
        if (piece + 1) * _PACKED_PIECE_BYTES < self.known_bytes:
            return b"", False
        at, self._next_piece = self._next_piece, len(self.sizes)  # If this fails, start again.
        if piece < at:
            at, self._stream = 0, self._unpack()
        try:
            lines = next(itertools.islice(self._stream, piece - at, None))
        except Unusable as error:
            self._damage = piece, str(error)
            raise
        self._next_piece = piece + 1
        if self._next_piece == len(self.sizes):
            self._stream = iter(())
        return lines

    def _unpack(self) -> Iterator[tuple[bytearray, bool]]:
        streams, text, taken = _Streams(self._unpacker), bytearray(), 0
        for begin in range(0, self.size, _PACKED_PIECE_BYTES):
            end = min(begin + _PACKED_PIECE_BYTES, self.size)
            with self.path.open("rb") as file:
                file.seek(begin)
                packed = file.read(end - begin)
            if (known := self.known_bytes - begin) > 0:
                _append(text, streams.feed(packed[:known]))
                taken += len(_take_lines(text, known <= len(packed) and streams.at_an_end))
            _append(text, streams.feed(packed[max(known, 0) :]))
            lines = _take_lines(text, end == self.size and streams.at_an_end)
            first, taken = taken, taken + len(lines)
            if first < self.known_text:
                del lines[: lines.find(b"\n", self.known_text - first - 1) + 1 or len(lines)]
            yield lines, first == self.known_text == 0


def _append(text: bytearray, blocks: Iterator[bytes]) -> None:
    """`text` has no whole line yet."""
    line, lines = len(text), 0
    for block in blocks:
        newline = block.find(b"\n")
        _check_line(line + (len(block) if newline < 0 else newline))
        line = line + len(block) if newline < 0 else len(block) - block.rfind(b"\n") - 1
        lines += block.count(b"\n")
        text += block
        if len(text) + _BYTES_A_LINE_COSTS * lines > _LARGEST_UNPACKED_PIECE:
            raise Unusable(
                f"has {_PACKED_PIECE_BYTES >> 20} MiB that would unpack to over "
                f"{_LARGEST_UNPACKED_PIECE >> 20} MiB of memory: unpack it first"
            )


def _take_lines(text: bytearray, with_the_last: bool) -> bytearray:
    end = len(text) if with_the_last else text.rfind(b"\n") + 1
    lines = text[:end]
    del text[:end]
    return lines
