"""Tells a file's format by its first bytes."""

from paceline._files.data_file import Unusable
from paceline._files.paths import FilePath

# The job stores these as the kind of a pass's files.
PARQUET, TEXT = "parquet", "text"

_OTHER_FORMATS = {
    b"\x28\xb5\x2f\xfd": "zstd",
    b"PK\x03\x04": "zip",
    b"ARROW1\0": "Arrow",
    b"Obj\x01": "Avro",
    b"\x93NUMPY": "NumPy",
}


def kind_of(path: FilePath) -> str:
    if path.suffix == ".parquet":
        return PARQUET
    with path.open("rb", buffering=0) as file:
        start = file.read(8)
    for magic, name in _OTHER_FORMATS.items():
        if start.startswith(magic):
            raise Unusable(f"is {name} data: save it as Parquet, or as plain, gz, bz2 or xz text")
    return PARQUET if start.startswith(b"PAR1") else TEXT
