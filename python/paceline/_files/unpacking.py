"""Reads gz, bz2 and xz. Python's own readers take zeros or garbage after a stream for its end."""

import bz2
import io
import lzma
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import IO, Any

from paceline._files.data_file import Unusable
from paceline._files.paths import FilePath

Unpacker = Callable[[], Any]

_UNPACKERS: dict[bytes, Unpacker] = {
    b"\x1f\x8b": partial(zlib.decompressobj, wbits=31),
    **{b"BZh%d" % level: bz2.BZ2Decompressor for level in range(1, 10)},
    b"\xfd7zXZ\0": lzma.LZMADecompressor,
}
_UNPACK_BYTES = 1 << 20
_SHORTEST_STREAM = 20  # So many zeros after a stream may be another that was never written.


def unpacker_of(path: FilePath) -> Unpacker | None:
    with path.open("rb", buffering=0) as file:
        start = file.read(8)
    return next((each for magic, each in _UNPACKERS.items() if start.startswith(magic)), None)


def open_unpacked(path: FilePath) -> IO[bytes]:
    """Its bytes, whether or not it is compressed. Reading raises Unusable if it is damaged."""
    unpacker = unpacker_of(path)
    return path.open("rb") if unpacker is None else io.BufferedReader(_Unpacked(path, unpacker))


class Streams:
    """Unpacks streams that follow one another, a little at a time."""

    def __init__(self, unpacker: Unpacker) -> None:
        self._new, self._unpacker = unpacker, unpacker()
        self._zeros = 0

    def feed(self, packed: bytes) -> Iterator[bytes]:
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
            yield text
            # Only zlib hands back the input that it has not come to.
            tail = getattr(self._unpacker, "unconsumed_tail", b"")
            packed = self._unpacker.unused_data if self._unpacker.eof else tail
            if not self._unpacker.eof and not packed and len(text) < _UNPACK_BYTES:
                return

    @property
    def at_an_end(self) -> bool:
        return bool(self._unpacker.eof)


class _Unpacked(io.RawIOBase):
    def __init__(self, path: FilePath, unpacker: Unpacker) -> None:
        self._blocks, self._left = _unpack(path, Streams(unpacker)), memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        if not self._left:
            self._left = memoryview(next(self._blocks, b""))
        count = min(len(buffer), len(self._left))
        buffer[:count], self._left = self._left[:count], self._left[count:]
        return count

    def close(self) -> None:
        self._blocks = iter(())  # Which closes the file.
        super().close()


def _unpack(path: FilePath, streams: Streams) -> Iterator[bytes]:
    """No block is empty."""
    with path.open("rb") as file:
        while packed := file.read(_UNPACK_BYTES):
            yield from filter(None, streams.feed(packed))
    if not streams.at_an_end:
        raise Unusable("is cut short")
