"""Text with an example on each line, plain or compressed. Such a file may grow."""

import bz2
import itertools
import lzma
import zlib
from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from paceline._files.data_file import DataFile, Unusable
from paceline._files.options import FilePass

_TEXT_PIECE_BYTES = 4 << 20
_PACKED_PIECE_BYTES = 1 << 20
_ITEMS_PER_PACKED_BYTE = 16  # So that an item seldom has several lines.
_LONGEST_LINE = 16 << 20
_LARGEST_UNPACKED_PIECE = 256 << 20
_BYTES_A_LINE_COSTS = 32
_UNPACK_BYTES = 1 << 20
# Zeros after a stream are padding if they could not hide another, or fill up a tape's block.
_SHORTEST_STREAM, _BLOCK, _LONGEST_PADDING = 20, 512, 10240

UNPACKERS: dict[bytes, Callable[[], Any]] = {
    b"\x1f\x8b": partial(zlib.decompressobj, wbits=31),
    **{b"BZh%d" % level: bz2.BZ2Decompressor for level in range(1, 10)},
    b"\xfd7zXZ\0": lzma.LZMADecompressor,
}


class Text(DataFile):
    items_per_byte = 1
    known_bytes = 0  # Their lines belong to a shorter version of the file, and are left out.

    def read(self, piece: int) -> list[str]:
        data, starts_file = self._whole_lines(piece)
        try:
            text = data.decode("utf-8-sig" if starts_file else "utf-8")
        except UnicodeDecodeError as error:
            raise Unusable("is neither Parquet nor UTF-8 text") from error
        if "\0" in text:
            raise Unusable("is neither Parquet nor UTF-8 text")
        lines = text.replace("\r\n", "\n").split("\n")
        return list(filter(None, lines[1:] if starts_file and self._options.header else lines))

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
            return file.read(1) == b"\n"

    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        end = piece * _TEXT_PIECE_BYTES + self.sizes[piece]
        begin = max(piece * _TEXT_PIECE_BYTES, self.known_bytes)
        with self.path.open("rb") as file:
            if begin > 0:
                file.seek(begin - 1)
                _check_line(len(file.readline(_LONGEST_LINE)))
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

    def feed(self, packed: bytes) -> Iterator[bytes]:
        self._offset += len(packed)
        while True:
            if self._unpacker.eof:
                rest = packed.lstrip(b"\0")
                self._zeros, packed = self._zeros + len(packed) - len(rest), rest
                if not packed:
                    return
                self.check_padding(len(packed))
                self._unpacker, self._zeros = self._new(), 0
            try:
                text = self._unpacker.decompress(packed, _UNPACK_BYTES)
            except (OSError, zlib.error, lzma.LZMAError) as error:
                raise Unusable(f"cannot be unpacked: {error}") from error
            yield text
            # Only zlib hands back the input that it has not come to.
            tail = getattr(self._unpacker, "unconsumed_tail", b"")
            packed = self._unpacker.unused_data if self._unpacker.eof else tail
            if not self._unpacker.eof and not packed and len(text) < _UNPACK_BYTES:
                return

    @property
    def at_an_end(self) -> bool:
        return bool(self._unpacker.eof)

    def check_padding(self, bytes_after: int = 0) -> None:
        fills_block = 0 in (self._zeros % _BLOCK, (self._offset - bytes_after) % _BLOCK)
        if self._zeros >= _SHORTEST_STREAM and (self._zeros > _LONGEST_PADDING or not fills_block):
            raise Unusable(f"cannot be unpacked: it has {self._zeros} zeros in place of data")


class PackedText(Text):
    """A line belongs to the piece whose bytes complete it. Earlier pieces are unpacked as well."""

    reads_in_any_order = False
    items_per_byte = _ITEMS_PER_PACKED_BYTE

    def __init__(
        self, path: Path, size: int, options: FilePass, unpacker: Callable[[], Any]
    ) -> None:
        super().__init__(path, size, options)
        self.sizes = [_ITEMS_PER_PACKED_BYTE * each for each in _cut(size, _PACKED_PIECE_BYTES)]
        self._unpacker = unpacker
        self._stream: Iterator[tuple[bytearray, bool]] = iter(())
        self._next_piece = len(self.sizes)
        self._damage = len(self.sizes), ""  # The first piece that cannot be unpacked, and why.

    def _whole_lines(self, piece: int) -> tuple[bytes | bytearray, bool]:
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
        streams, text, begun = _Streams(self._unpacker), bytearray(), False
        for begin in range(0, self.size, _PACKED_PIECE_BYTES):
            end = min(begin + _PACKED_PIECE_BYTES, self.size)
            with self.path.open("rb") as file:
                file.seek(begin)
                packed, has_grown = file.read(end - begin), bool(file.read(1))
            if (known := self.known_bytes - begin) > 0:
                _append(text, streams.feed(packed[:known]))
                begun |= bool(_take_lines(text, known <= len(packed) and streams.at_an_end))
            _append(text, streams.feed(packed[max(known, 0) :]))
            if end == self.size and not has_grown:
                streams.check_padding()
                if not streams.at_an_end:
                    raise Unusable("is cut short")
            lines = _take_lines(text, end == self.size and streams.at_an_end)
            yield lines, not begun
            begun |= bool(lines)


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
