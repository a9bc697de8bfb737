"""Files as a pass sees them: a number of items, cut into pieces that are decoded one at a time.

An item is a row of Parquet, or a byte of text, so nothing is counted beforehand. A piece's examples
are spread evenly over its items. Jobs remember items, so none of this may ever change.
"""

import bz2
import itertools
import lzma
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from paceline._errors import Error, InvalidArgument
from paceline._files.options import FilePass

_TEXT_PIECE_BYTES = 4 << 20
_PACKED_PIECE_BYTES = 1 << 20
_ITEMS_PER_PACKED_BYTE = 16  # So that an item seldom has several lines.
_LONGEST_LINE = 16 << 20

_UNPACKERS: dict[bytes, Callable[[], Any]] = {
    b"\x1f\x8b": partial(zlib.decompressobj, wbits=31),
    **{b"BZh%d" % level: bz2.BZ2Decompressor for level in range(1, 10)},
    b"\xfd7zXZ\0": lzma.LZMADecompressor,
}
_OTHER_FORMATS = {
    b"\x28\xb5\x2f\xfd": "zstd",
    b"PK\x03\x04": "zip",
    b"ARROW1\0": "Arrow",
    b"Obj\x01": "Avro",
    b"\x93NUMPY": "NumPy",
}


class NotWhole(InvalidArgument):
    """The file is damaged, or still being written."""


class DataFile(ABC):
    """`sizes` has the items of each piece."""

    sizes: list[int]
    mark = ""  # A hash of its contents when it was opened.
    is_table = False
    reads_in_any_order = True

    def __init__(self, path: Path, options: FilePass) -> None:
        self.path, self._options = path, options

    @abstractmethod
    def read(self, piece: int) -> Any:
        """Its examples. One thread at a time may call this."""

    @staticmethod
    @abstractmethod
    def pick(examples: Any, order: Any) -> Any: ...

    @staticmethod
    @abstractmethod
    def join(slices: Sequence[Any]) -> Any: ...


def open_file(path: Path, start: bytes, size: int, options: FilePass) -> DataFile:
    """Tells the format by the first bytes. Raises InvalidArgument if the file cannot be used."""
    if start.startswith(b"PAR1") or path.suffix == ".parquet":
        return _Parquet(path, options)
    if options.columns is not None:
        raise InvalidArgument(f"{path} is not Parquet, so it has no columns to choose")
    for magic, unpacker in _UNPACKERS.items():
        if start.startswith(magic):
            return _PackedText(path, options, size, unpacker)
    for magic, name in _OTHER_FORMATS.items():
        if start.startswith(magic):
            raise InvalidArgument(
                f"{path} is {name} data: save it as Parquet, or as plain, gz, bz2 or xz text"
            )
    return _PlainText(path, options, size)


def _pyarrow() -> Any:
    try:
        import pyarrow.parquet  # type: ignore[import-untyped]
    except ImportError as error:
        raise Error("Parquet files need pyarrow: pip install 'paceline[parquet]'") from error
    return pyarrow


class _Parquet(DataFile):
    is_table = True

    def __init__(self, path: Path, options: FilePass) -> None:
        super().__init__(path, options)
        try:
            footer = _pyarrow().parquet.read_metadata(path)
        except (OSError, ValueError) as error:
            raise NotWhole(f"{path} is not a whole Parquet file: {error}") from error
        names = footer.schema.to_arrow_schema().names
        if missing := [name for name in options.columns or () if name not in names]:
            raise InvalidArgument(f"{path} has no column {missing[0]!r}, only {', '.join(names)}")
        self.sizes = [footer.row_group(group).num_rows for group in range(footer.num_row_groups)]

    def read(self, piece: int) -> Any:
        try:
            with _pyarrow().parquet.ParquetFile(self.path, page_checksum_verification=True) as file:
                return file.read_row_group(piece, self._options.columns, use_threads=False)
        except (OSError, ValueError) as error:
            raise InvalidArgument(f"{self.path}, row group {piece}: {error}") from error

    @staticmethod
    def pick(examples: Any, order: Any) -> Any:
        return examples.take(order)

    @staticmethod
    def join(slices: Sequence[Any]) -> Any:
        return _pyarrow().concat_tables(slices, promote_options="permissive").combine_chunks()


class _Text(DataFile):
    def read(self, piece: int) -> list[str]:
        data, starts_file = self._whole_lines(piece)
        try:
            text = data.decode("utf-8-sig" if starts_file else "utf-8")
        except UnicodeDecodeError as error:
            raise InvalidArgument(f"{self.path} is neither Parquet nor UTF-8 text") from error
        if "\0" in text:
            raise InvalidArgument(f"{self.path} is neither Parquet nor UTF-8 text")
        lines = text.replace("\r\n", "\n").split("\n")
        return list(filter(None, lines[1:] if starts_file and self._options.header else lines))

    @abstractmethod
    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        """The piece's lines, and whether the file's first is among them."""

    def _check_line(self, line: bytes) -> bytes:
        if len(line) >= _LONGEST_LINE:
            raise InvalidArgument(f"{self.path} has a line of over {_LONGEST_LINE >> 20} MiB")
        return line

    @staticmethod
    def pick(examples: list[str], order: Any) -> list[str]:
        return [examples[index] for index in order.tolist()]

    @staticmethod
    def join(slices: Sequence[list[str]]) -> list[str]:
        return list(itertools.chain.from_iterable(slices))


def _cut(size: int, most: int) -> list[int]:
    return [min(most, size - first) for first in range(0, size, most)]


class _PlainText(_Text):
    """A line belongs to the piece in which it starts."""

    def __init__(self, path: Path, options: FilePass, size: int) -> None:
        super().__init__(path, options)
        self.sizes = _cut(size, _TEXT_PIECE_BYTES)

    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        begin = piece * _TEXT_PIECE_BYTES
        with self.path.open("rb") as file:
            if piece > 0:
                file.seek(begin - 1)
                self._check_line(file.readline(_LONGEST_LINE))
            data = file.read(max(begin + self.sizes[piece] - file.tell(), 0))
            if data and not data.endswith(b"\n"):
                data += self._check_line(file.readline(_LONGEST_LINE))
        return data, piece == 0


class _PackedText(_Text):
    """A line belongs to the piece whose bytes complete it. Earlier pieces are unpacked as well."""

    reads_in_any_order = False

    def __init__(
        self, path: Path, options: FilePass, size: int, unpacker: Callable[[], Any]
    ) -> None:
        super().__init__(path, options)
        self.sizes = [_ITEMS_PER_PACKED_BYTE * each for each in _cut(size, _PACKED_PIECE_BYTES)]
        self._unpacker = unpacker
        self._stream: Iterator[tuple[bytes, bool]] = iter(())
        self._next_piece = len(self.sizes)

    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        at, self._next_piece = self._next_piece, len(self.sizes)  # If this fails, start again.
        if piece < at:
            at, self._stream = 0, self._unpack()
        try:
            lines = next(itertools.islice(self._stream, piece - at, None))
        except (OSError, zlib.error, lzma.LZMAError) as error:
            raise InvalidArgument(f"cannot unpack {self.path}: {error}") from error
        self._next_piece = piece + 1
        return lines

    def _unpack(self) -> Iterator[tuple[bytes, bool]]:
        unpacker, rest, begun = self._unpacker(), b"", False
        for piece in range(len(self.sizes)):
            with self.path.open("rb") as file:
                file.seek(piece * _PACKED_PIECE_BYTES)
                packed = file.read(_PACKED_PIECE_BYTES)
            parts = [rest]
            # Streams may follow one another, with zeros between.
            while packed := packed.lstrip(b"\0") if unpacker.eof else packed:
                unpacker = self._unpacker() if unpacker.eof else unpacker
                parts.append(unpacker.decompress(packed))
                packed = unpacker.unused_data
            data = b"".join(parts)
            if piece == len(self.sizes) - 1 and not unpacker.eof:
                raise InvalidArgument(f"{self.path} is cut short")
            end = len(data) if piece == len(self.sizes) - 1 else data.rfind(b"\n") + 1
            rest = self._check_line(data[end:])
            yield data[:end], not begun
            begun = begun or end > 0
