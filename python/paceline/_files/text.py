"""Text with an example on each line, plain or compressed.

A piece is 4 MiB of the unpacked bytes, and a line belongs to the piece in which it starts. So a
half-trained file can go on from its compressed copy, and the other way round.
"""

import hashlib
import itertools
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from typing import IO, Any

from paceline._files.data_file import HASH_BYTES, DataFile, Pulse, Summary, Unusable, number_of
from paceline._files.paths import FilePath
from paceline._files.unpacking import open_unpacked, unpacker_of

_PIECE_BYTES = 4 << 20
_LONGEST_LINE = 16 << 20
OPENING_BYTES = 4 << 10


class Text(DataFile):
    """`in_order` is fixed when the pass takes the file in, whatever becomes of that later.

    A file that has grown holds several parts. This one has the lines from `skip` up to `items`.
    """

    def __init__(
        self, path: FilePath, items: int, header: bool, in_order: bool, skip: int = 0
    ) -> None:
        super().__init__(path)
        self._skip, self._items = skip, items
        self.sizes, self.reads_in_any_order = cut(items, _PIECE_BYTES), not in_order
        self._header, self._is_packed = header, unpacker_of(path) is not None
        self._unpacked: IO[bytes] | None = None
        self._pieces: Iterator[bytes] = iter(())
        self._next_piece = len(self.sizes)

    def read(self, piece: int) -> list[str]:
        data, starts_file = self._whole_lines(piece)
        lines = _decode(data, starts_file, self._header).replace("\r\n", "\n").split("\n")
        return list(filter(None, lines[1:] if starts_file and self._header else lines))

    def release(self) -> None:
        if self._unpacked is not None:
            self._unpacked.close()
        self._unpacked, self._pieces, self._next_piece = None, iter(()), len(self.sizes)

    def _whole_lines(self, piece: int) -> tuple[bytes, bool]:
        """The piece's lines, and whether the file's first is among them."""
        starts_file = piece == 0 and not self._skip
        if not self._is_packed:
            with self.path.open("rb") as file:
                return self._seek_own(file, piece), starts_file
        if self.reads_in_any_order:
            return self._seek_own(self._unpack_whole(), piece), starts_file
        return self._unpack_up_to(piece), starts_file

    def _seek_own(self, file: IO[bytes], piece: int) -> bytes:
        data = _seek_piece(file, piece)
        return self._own(data, file.tell() - len(data))

    def _own(self, data: bytes, position: int) -> bytes:
        return data[max(self._skip - position, 0) : max(self._items - position, 0)]

    def _unpack_whole(self) -> IO[bytes]:
        """For text that was compressed after the pass had shuffled its pieces."""
        if self._unpacked is None:
            copy = tempfile.TemporaryFile(prefix="paceline-")  # noqa: SIM115
            with open_unpacked(self.path) as file:
                shutil.copyfileobj(file, copy)
            self._unpacked = copy
        return self._unpacked

    def _unpack_up_to(self, piece: int) -> bytes:
        at, self._next_piece = self._next_piece, len(self.sizes)  # If this fails, start again.
        if piece < at:
            at, self._pieces = 0, self._all_pieces()
        lines = next(itertools.islice(self._pieces, piece - at, None), b"")
        self._next_piece = piece + 1
        return lines

    def _all_pieces(self) -> Iterator[bytes]:
        position = 0
        for data in _pieces_of(self.path):
            yield self._own(data, position)
            position += len(data)

    @staticmethod
    def pick(examples: list[str], order: Any) -> list[str]:
        return [examples[index] for index in order.tolist()]

    @staticmethod
    def join(slices: Sequence[list[str]]) -> list[str]:
        return list(itertools.chain.from_iterable(slices))


def summarize_text(path: FilePath, header: bool, pulse: Pulse) -> Summary:
    """Raises Unusable unless all of it can be trained."""
    digest, start, end, items, lines = hashlib.sha256(), b"", b"", 0, 0
    opening = 0
    for data in _pieces_of(path):
        pulse()
        digest.update(data)
        _decode(data, items == 0, header)
        if not opening:
            opening = _opening_of(start := start + data)
        end, items, lines = data[-1:] or end, items + len(data), lines + data.count(b"\n")
    ends_in_mid_line = end not in (b"", b"\n")
    return Summary(
        digest.digest()[:HASH_BYTES],
        items,
        lines + ends_in_mid_line,
        min(items, _PIECE_BYTES),
        opening,
        unpacker_of(path) is not None,
        ends_in_mid_line=ends_in_mid_line,
    )


def _opening_of(start: bytes) -> int:
    """A hash of the 4 KiB after the first line, or of the second line if that is longer."""
    rest = start.partition(b"\n")[2]
    if len(rest) < OPENING_BYTES:
        return 0
    return number_of(rest[: max(len(rest.partition(b"\n")[0]), OPENING_BYTES)])


def cut(size: int, most: int) -> list[int]:
    return [min(most, size - first) for first in range(0, size, most)]


def _decode(data: bytes, starts_file: bool, header: bool) -> str:
    try:
        text = data.decode("utf-8-sig" if starts_file else "utf-8")
    except UnicodeDecodeError as error:
        raise Unusable("is neither Parquet nor UTF-8 text") from error
    if "\0" in text:
        raise Unusable("is neither Parquet nor UTF-8 text")
    if starts_file:
        # A stray CR in a line is data, unless that line is all there is, or would be skipped.
        first, second, *_ = [*text.split("\n", 2), ""]
        if "\r" in first.strip("\r") and (header or not second.strip("\r")):
            raise Unusable("has lines that end in CR alone: save it with LF or CR LF")
    return text


def _pieces_of(path: FilePath) -> Iterator[bytes]:
    with open_unpacked(path) as file:
        position = 0
        for end in itertools.count(_PIECE_BYTES, _PIECE_BYTES):
            data = _read_lines(file, end - position)
            if not data and position < end:
                return
            position += len(data)
            yield data


def _seek_piece(file: IO[bytes], piece: int) -> bytes:
    file.seek(max(piece * _PIECE_BYTES - 1, 0))
    if piece > 0:
        file.readline(_LONGEST_LINE + 1)  # It began in an earlier piece.
    return _read_lines(file, (piece + 1) * _PIECE_BYTES - file.tell())


def _read_lines(file: IO[bytes], count: int) -> bytes:
    """Those that start within so many bytes."""
    data = file.read(max(count, 0))
    if data and not data.endswith(b"\n"):
        rest = file.readline(_LONGEST_LINE)
        if len(rest) == _LONGEST_LINE:
            raise Unusable(f"has a line of over {_LONGEST_LINE >> 20} MiB")
        data += rest
    return data
