"""The first read of a file, which hashes and decodes all of it, and the later ones of its part.

The details of a Parquet part have the values of all its "folders", the keys of those that are
"below" the pass's place, those that are "integers", and the schema of the chosen columns that are
"absent" from it, unless it "lacks_many". Those of text say whether its pieces must be read
"in_order", and how many bytes to "skip" since they are another part's.
"""

import base64
import hashlib
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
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
    Unverified,
    blocks_of,
    on_disk,
    stamp_of,
)
from paceline._files.formats import PARQUET, TEXT, kind_of
from paceline._files.former import (
    FormerPackedText,
    former_hashes,
    former_keys,
    former_traces,
    mark_of,
)
from paceline._files.found import Found
from paceline._files.kin import FirstRead
from paceline._files.options import FilePass
from paceline._files.parquet import Parquet, arrow, footer_of, names_in, schema_of
from paceline._files.partitions import Partition, integer_keys, values_in
from paceline._files.paths import FilePath, is_there, latest
from paceline._files.source import Part
from paceline._files.survey import Message, encode, reading, short, shown
from paceline._files.text import Text, summarize_text

# The kind of a pass's files is that of most bytes among so many of the largest.
_FILES_WEIGHED = 256
_BYTES_OF_ABSENT = 6 << 10  # The job keeps 16 KiB of a part, with its path.
_BYTES_TO_HASH_IN_A_STEP = 16 << 20  # Other workers may be waiting for that step.
_CHANGED = "has changed since the pass took it in"


@dataclass
class Hashed:
    """What one loop has learnt of files, by their stamps."""

    marks: dict[int, str] = field(default_factory=dict)  # Hashes of their ends.
    has_hash: dict[tuple[int, bytes], bool] = field(default_factory=dict)
    errors: dict[int, OSError] = field(default_factory=dict)  # Each survey tries these again.
    wanted: dict[Part, FilePath] = field(default_factory=dict)  # Of the next survey.


class Reader:
    """For one listing. The `files` that the filters choose decide only the kind of a new pass."""

    def __init__(
        self, options: FilePass, files: list[Found], listed: list[Found], hashed: Hashed
    ) -> None:
        self._options, self._files, self._listed, self._hashed = options, files, listed, hashed
        self._marks = hashed.marks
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
    ) -> FirstRead:
        """Raises Unusable or OSError unless all of the file can be trained."""
        path, name = file.path, file.path.name
        if (own_kind := kind_of(path)) == TEXT and self._options.columns is not None:
            raise Unusable("is not Parquet, so it has no columns to choose")
        if own_kind != kind:
            raise Unusable(f"is not {'Parquet' if kind == PARQUET else 'text'}, as the others are")
        if kind == PARQUET:
            with on_disk(path, pulse) as local:
                summary, details = self._read_parquet(file, local, pulse)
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
        name = f"{short(shown(Path(*path.parts[self._depth_of_top :])))}#{summary.hash.hex()}#1"
        hashes = b"".join([summary.hash, *summary.aliases])
        source = {"hash": encode(hashes), "opening": summary.opening, "stamp": file.stamp}
        message = reading(name, file.shown, summary.items, details, **source) | former
        message["part"]["source"]["bytes_key"], message["key_as_read"] = summary.keys
        return FirstRead(file, message, summary)

    def open(self, part: Part, path: FilePath) -> DataFile:
        """Hashes the file again unless its stamp is the part's."""
        details, header, path = part.details, self._options.header, latest(path)
        stamp, hashed = stamp_of(path, status := path.stat()), self._hashed
        if stamp != part.stamp and (stamp, part.hash) not in hashed.has_hash:
            size = status.st_size if "folders" in details else part.items
            if size <= _BYTES_TO_HASH_IN_A_STEP:
                self._verify(part, path, stamp, lambda: None)
            elif stamp in hashed.errors:
                raise hashed.errors[stamp]
            else:
                hashed.wanted[part] = path
                raise Unverified
        if not hashed.has_hash.get((stamp, part.hash), True):
            raise Unusable(_CHANGED)
        file: DataFile
        if "folders" in details:
            file = self._complete(Parquet(path, self._options.columns), details)
        elif self._options.columns is not None:
            raise Unusable("is not Parquet, so it has no columns to choose")
        elif not (part.is_former and details["in_order"]):
            file = Text(path, part.items, header, details["in_order"], details.get("skip", 0))
        elif mark_of(path) == details["mark"]:
            file = FormerPackedText(path, header)
        else:
            raise Unusable("was half trained before the upgrade, and has been packed anew since")
        if file.stamp != stamp or not file.is_unchanged():
            raise Changed
        return file

    def verify_wanted(self, pulse: Pulse) -> None:
        """Hashes the files that were too large for `open` to."""
        hashed = self._hashed
        for part, wanted in hashed.wanted.copy().items():
            stamp = 0
            try:
                path = latest(wanted)
                self._verify(part, path, stamp := stamp_of(path, path.stat()), pulse)
                del hashed.wanted[part]
            except OSError as error:
                hashed.errors[stamp] = error

    def _verify(self, part: Part, path: FilePath, stamp: int, pulse: Pulse) -> None:
        digest = b""
        with suppress(Unusable):
            if "folders" in (details := part.details):
                digest = _hash_parquet(path, [details["partition"]], pulse)[0]
            else:
                digest = summarize_text(path, self._options.header, pulse).hash
        self._hashed.has_hash[stamp, part.hash] = digest == part.hash

    def _read_parquet(self, file: Found, local: Path, pulse: Pulse) -> tuple[Summary, Message]:
        parquet = Parquet(local, self._options.columns)
        folders, below = values_in(file.path.parent.parts), values_in(file.folders)
        partition = file.partition
        details: Message = {"folders": folders, "below": list(below), "partition": partition}
        details["integers"] = sorted(self._integer_keys & folders.keys())
        if absent := self._absent_types(parquet, details):
            schema = encode(arrow().schema(absent).serialize().to_pybytes())
            details |= (
                {"absent": schema} if len(schema) < _BYTES_OF_ABSENT else {"lacks_many": True}
            )
        parquet.check(pulse)
        rows = sum(parquet.sizes)
        columns = self._options.columns or below
        as_read = {key: it for key, it in partition.items() if key in columns or key not in below}
        partitions = partition, {}, as_read, *file.other_partitions
        own, bare, read, *aliases = _hash_parquet(local, partitions, pulse)
        # The loop could not tell its rows from those of the same bytes in another partition.
        is_alike = self._options.columns is not None and (as_read != partition or not partition)
        may_have_moved = rows and is_alike and not (self._keys_below and self._has_twin(file))
        keys = _key_of(bare) if rows and partition else 0, _key_of(read) if may_have_moved else 0
        return Summary(own, rows, rows, parquet.piece, aliases=aliases, keys=keys), details

    def _has_twin(self, file: Found) -> bool:
        """Whether a file with its size and its ends lies in another partition."""
        twins = self._by_mark.get(self._marks.get(file.stamp, ""), ())
        return any(each.partition != file.partition and is_there(each.path) for each in twins)

    @cached_property
    def _by_mark(self) -> dict[str, list[Found]]:
        """The listed files that share their size with another, and with one in the window."""
        sizes, files = Counter(file.status.st_size for file in self._listed), defaultdict(list)
        shared = {size for file in self._files if sizes[size := file.status.st_size] > 1}
        for file in (each for each in self._listed if each.status.st_size in shared):
            with suppress(OSError):
                if file.stamp not in self._marks:
                    self._marks[file.stamp] = mark_of(file.path)
                files[self._marks[file.stamp]].append(file)
        return files

    def _complete(self, parquet: Parquet, details: Message) -> Parquet:
        """Adds the columns that its folders give, and nulls for those of other files."""
        pa, columns = arrow(), self._options.columns
        for key, value in details["folders"].items():
            # An earlier loop, which was given another level of the table, may have taken it in.
            if key in ({*details["below"], *self._keys_below} if columns is None else columns):
                has_texts = key in self._keys_below and key not in self._integer_keys
                kind = pa.int32() if key in details["integers"] and not has_texts else pa.string()
                parquet.constants[key] = pa.scalar(value, pa.string()).cast(kind)
        for name, kind in self._absent_types(parquet, details).items():
            parquet.constants[name] = pa.scalar(None, kind)
        if columns is None:
            parquet.order = self._first_names
        return parquet

    @cached_property
    def _depth_of_top(self) -> int:
        """Of the folder that has all the given places. A rollback names files by paths in it."""
        levels = zip(*{each.place for each in self._listed}, strict=False)
        return len(list(itertools.takewhile(lambda names: len(set(names)) == 1, levels)))

    @cached_property
    def _keys_below(self) -> set[str]:
        return {key for each in {file.folders for file in self._listed} for key in values_in(each)}

    @cached_property
    def _first_names(self) -> list[str]:
        """pyarrow gives a folder's columns in the order of its first file's."""
        for path in sorted((file.path for file in self._listed), key=str):
            with suppress(OSError, Unusable):
                return names_in(footer_of(path))
        return []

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
            if types.get(name) is None and details.get("lacks_many"):
                types[name] = arrow().null()  # The files that had it are gone.
            if types.get(name) is None:
                raise Unusable(f"has no column {name!r}, only {', '.join(parquet.names)}")
        return {name: types[name] for name in absent}

    def _type_elsewhere(self, column: str) -> Any | None:
        """Reads the footers of the other files only until one has it."""
        pa = arrow()
        while column not in self._types and (at := self._unsearched) < len(self._listed):
            path = self._listed[at].path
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
        return integer_keys(file.path for file in self._listed)


def _key_of(digest: bytes) -> int:
    return int.from_bytes(digest[:8], "little")  # As KeyOf in ledger/known_files.h.


def _types_in(fields: Iterable[Any]) -> dict[str, Any]:
    return {field.name: field.type for field in fields}


def _hash_parquet(path: FilePath, partitions: Iterable[Partition], pulse: Pulse) -> list[bytes]:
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
