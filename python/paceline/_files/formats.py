"""Tells a file's format by its first bytes."""

from pathlib import Path

from paceline._files.data_file import DataFile, Unusable
from paceline._files.options import FilePass
from paceline._files.parquet import Parquet
from paceline._files.text import UNPACKERS, PackedText, PlainText

_OTHER_FORMATS = {
    b"\x28\xb5\x2f\xfd": "zstd",
    b"PK\x03\x04": "zip",
    b"ARROW1\0": "Arrow",
    b"Obj\x01": "Avro",
    b"\x93NUMPY": "NumPy",
}


def open_file(path: Path, size: int, options: FilePass) -> DataFile:
    with path.open("rb") as file:
        start = file.read(8)
    if start.startswith(b"PAR1") or path.suffix == ".parquet":
        return Parquet(path, size, options)
    if options.columns is not None:
        raise Unusable("is not Parquet, so it has no columns to choose")
    for magic, unpacker in UNPACKERS.items():
        if start.startswith(magic):
            return PackedText(path, size, options, unpacker)
    for magic, name in _OTHER_FORMATS.items():
        if start.startswith(magic):
            raise Unusable(f"is {name} data: save it as Parquet, or as plain, gz, bz2 or xz text")
    return PlainText(path, size, options)
