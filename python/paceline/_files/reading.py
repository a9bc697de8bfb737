"""The first read of a file, which hashes and decodes all of it, and the later ones of its part.

The details of a Parquet part have the values of all its "folders", the keys of those that are
"below" the pass's place, those that are "integers", and the schema of the chosen columns that are
"absent" from it. Those of text say whether its pieces must be read "in_order".
"""

import base64
import hashlib
import json
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

from paceline._files.data_file import (
    HASH_BYTES,
    Changed,
    DataFile,
    Pulse,
    Summary,
    Unusable,
    blocks_of,
    stamp_of,
)
from paceline._files.finding import Found
from paceline._files.formats import PARQUET, TEXT, kind_of
from paceline._files.former import (
    FormerPackedText,
    former_hashes,
    former_keys,
    former_traces,
    mark_of,
)
from paceline._files.options import FilePass
from paceline._files.parquet import Parquet, arrow, footer_of, schema_of
from paceline._files.partitions import Partition, integer_keys, values_in
from paceline._files.source import Part
from paceline._files.survey import Message, encode, reading, short
from paceline._files.text import Text, summarize_text

# The kind of a pass's files is that of most bytes among so many of the largest.
_FILES_WEIGHED = 256
_CHANGED = "has changed since the pass took it in"


class Reader:
    """For the files of one listing."""

    def __init__(self, options: FilePass, files: list[Found]) -> None:
        self._options, self._files = options, files
        self._types: dict[str, Any] = {}  # Of the columns of the files before `_unsearched`.
        self._unsearched = 0

    @cached_property
    def likely_kind(self) -> str:
        """For a pass that has no files yet. A README beside Parquet must not decide it."""
        if self._options.columns is not None:
            return PARQUET
        weights = {TEXT: 0, PARQUET: 0}
        for file in sorted(self._files, key=lambda each: -each.status.st_size)[:_FILES_WEIGHED]:
            with suppress(OSError, Unusable):
                weights[kind_of(file.path)] += file.status.st_size
        return max(weights, key=lambda kind: weights[kind])

    def read_through(
        self, file: Found, kind: str, with_former_keys: bool, pulse: Pulse
    ) -> tuple[Message, Summary]:
        """Gives a Reading. Raises Unusable or OSError unless all of the file can be trained."""
        path, name = file.path, file.path.name
        if (own_kind := kind_of(path)) == TEXT and self._options.columns is not None:
            raise Unusable("is not Parquet, so it has no columns to choose")
        if own_kind != kind:
            raise Unusable(f"is not {'Parquet' if kind == PARQUET else 'text'}, as the others are")
        if kind == PARQUET:
            summary, details = self._read_parquet(file, pulse)
            name = "/".join([*(each for each in file.folders if "=" in each), name])
        else:
            summary = summarize_text(path, self._options.header, pulse)
            details = {"in_order": summary.is_packed}
        details |= {"examples": summary.examples, "piece": summary.piece}
        former = {}
        if with_former_keys:
            rows = summary.items if kind == PARQUET else None
            keys = former_keys(path, [name, path.name, *file.links], rows)
            keys["names"] += former_traces(path, rows, pulse)
            former["former"] = keys | former_hashes(path, pulse)
            details["mark"] = mark_of(path)
        name = f"{short(name)}#{summary.hash.hex()}#1"
        hashes = b"".join([summary.hash, *summary.aliases])
        source = {"hash": encode(hashes), "opening": summary.opening, "stamp": file.stamp}
        return reading(name, file.shown, summary.items, details, **source) | former, summary

    def open(self, part: Part, path: Path) -> DataFile:
        """Hashes the file again unless its stamp is the part's."""
        details, header = part.details, self._options.header
        stamp = stamp_of(path, path.stat())
        if stamp != part.stamp and self._hash_again(path, details) != part.hash:
            raise Unusable(_CHANGED)
        file: DataFile
        if "folders" in details:
            file = self._complete(Parquet(path, self._options.columns), details)
        elif self._options.columns is not None:
            raise Unusable("is not Parquet, so it has no columns to choose")
        elif not (part.is_former and details["in_order"]):
            file = Text(path, part.items, header, details["in_order"])
        elif mark_of(path) == details["mark"]:
            file = FormerPackedText(path, header)
        else:
            raise Unusable("was half trained before the upgrade, and has been packed anew since")
        if file.stamp != stamp or not file.is_unchanged():
            raise Changed
        return file

    def _hash_again(self, path: Path, details: Message) -> bytes:
        if "folders" in details:
            return _hash_parquet(path, [details["partition"]], lambda: None)[0]
        return summarize_text(path, self._options.header, lambda: None).hash

    def _read_parquet(self, file: Found, pulse: Pulse) -> tuple[Summary, Message]:
        parquet = Parquet(file.path, self._options.columns)
        folders, below = values_in(file.path.parent.parts), values_in(file.folders)
        partition = file.partition
        details: Message = {"folders": folders, "below": list(below), "partition": partition}
        details["integers"] = sorted(self._integer_keys & folders.keys())
        if absent := self._absent_types(parquet, details):
            details["absent"] = encode(arrow().schema(absent).serialize().to_pybytes())
        parquet.check(pulse)
        rows = sum(parquet.sizes)
        own, *aliases = _hash_parquet(file.path, [partition, *file.wider_partitions], pulse)
        return Summary(own, rows, rows, parquet.piece, aliases=aliases), details

    def _complete(self, parquet: Parquet, details: Message) -> Parquet:
        """Adds the columns that its folders give, and nulls for those of other files."""
        pa, columns = arrow(), self._options.columns
        for key, value in details["folders"].items():
            if key in (details["below"] if columns is None else columns):
                kind = pa.int32() if key in details["integers"] else pa.string()
                parquet.constants[key] = pa.scalar(value, pa.string()).cast(kind)
        for name, kind in self._absent_types(parquet, details).items():
            parquet.constants[name] = pa.scalar(None, kind)
        return parquet

    def _absent_types(self, parquet: Parquet, details: Message) -> dict[str, Any]:
        chosen = self._options.columns or ()
        absent = [each for each in chosen if each not in (*parquet.names, *details["folders"])]
        types = {}
        if "absent" in details:
            pa = arrow()
            types = _types_in(pa.ipc.read_schema(pa.py_buffer(base64.b64decode(details["absent"]))))
        has_some = any(name in chosen for name in parquet.names)
        for name in absent:
            if name not in types and has_some:
                types[name] = self._type_elsewhere(name)
            if types.get(name) is None:
                raise Unusable(f"has no column {name!r}, only {', '.join(parquet.names)}")
        return {name: types[name] for name in absent}

    def _type_elsewhere(self, column: str) -> Any | None:
        """Reads the footers of the other files only until one has it."""
        pa = arrow()
        while column not in self._types and (at := self._unsearched) < len(self._files):
            path = self._files[at].path
            for key in values_in(path.parent.parts):
                self._types.setdefault(
                    key, pa.int32() if key in self._integer_keys else pa.string()
                )
            with suppress(OSError, Unusable):
                self._types = _types_in(schema_of(footer_of(path))) | self._types
            self._unsearched = at + 1
        return self._types.get(column)

    @cached_property
    def _integer_keys(self) -> set[str]:
        return integer_keys(file.path for file in self._files)


def _types_in(fields: Iterable[Any]) -> dict[str, Any]:
    return {field.name: field.type for field in fields}


def _hash_parquet(path: Path, partitions: Iterable[Partition], pulse: Pulse) -> list[bytes]:
    """Its hash in each of the partitions."""
    of_bytes = hashlib.sha256()
    for block in blocks_of(path, pulse):
        of_bytes.update(block)
    hashes = []
    for partition in partitions:
        digest = of_bytes.copy()
        if partition:
            digest.update(json.dumps(partition, sort_keys=True).encode())
        hashes.append(digest.digest()[:HASH_BYTES])
    return hashes
