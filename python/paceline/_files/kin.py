"""Tells what text with a new hash has of the files that the pass has taken.

It completes a Reading, which the job then judges by the rules of docs/data.md.
"""

import hashlib
import itertools
import json
from dataclasses import dataclass
from functools import cached_property

from paceline._files.data_file import HASH_BYTES, Pulse, Summary, number_of
from paceline._files.former import start_of_growth
from paceline._files.found import Found
from paceline._files.paths import FilePath
from paceline._files.survey import Message, Survey, encode
from paceline._files.text import OPENING_BYTES
from paceline._files.unpacking import open_unpacked

_SHORT = 0, 1  # The openings of text that is too short for one. See ledger/known_files.h.
_TELLING_BYTES = 32  # Fewer may well be equal by chance.
_MOST_STARTS = 8
_LINES_COMPARED = 256


@dataclass(frozen=True)
class FirstRead:
    file: Found
    reading: Message
    summary: Summary | None = None  # None if it has a fault.

    @property
    def source(self) -> Message:
        source: Message = self.reading["part"]["source"]
        return source

    def details_from(self, skip: int) -> str:
        """Those of text without so many bytes."""
        return json.dumps(json.loads(self.source["details"]) | {"skip": skip})


class TextKin:
    """Finds the text that a file has grown from, where no opening of this release shows that."""

    def __init__(self, survey: Survey) -> None:
        self._survey = survey

    @cached_property
    def _short(self) -> set[bytes]:
        return set().union(*self._survey.find_kin(_SHORT).values())

    def complete(self, read: FirstRead, pulse: Pulse) -> None:
        with open_unpacked(read.file.path) as file:
            first, rest = file.readline(), file.read(OPENING_BYTES)
        if self._short:
            read.reading["rest"] = {"after": self._short_starts(first, rest)}
        origins = self._survey.findings.grown
        if origins and (skip := start_of_growth(read.file.path, origins)):
            read.reading["former"]["grown_details"] = read.details_from(skip)
        if len(rest) == OPENING_BYTES and b"\n" not in rest:
            # Release 0.8.0 took no more of a long second line for its opening.
            opening = number_of(rest)
            hashes = self._survey.find_kin([opening]).get(opening)
            if hashes and _is_kin_of_wide(read.file.path, rest, hashes, pulse):
                read.source["opening"] = opening

    def _short_starts(self, first: bytes, rest: bytes) -> list[str]:
        """The hashes of the short files that it begins with."""
        digest, starts = hashlib.sha256(first), []
        for end in range(1, len(rest)):
            digest.update(rest[end - 1 : end])
            if (start := digest.digest()[:HASH_BYTES]) in self._short and _is_telling(rest[:end]):
                starts.append(encode(start))
        return starts[-_MOST_STARTS:]


def _is_telling(lines: bytes) -> bool:
    """Whether text that begins with these shares its rows. Comments are often a banner."""
    rows = {line for line in lines.splitlines(keepends=True) if not line.startswith(b"#")}
    return sum(map(len, rows)) >= _TELLING_BYTES


def _is_kin_of_wide(path: FilePath, start: bytes, hashes: set[bytes], pulse: Pulse) -> bool:
    """A `start` that several of its rows have proves nothing, but all of a known file does."""
    with open_unpacked(path) as file:
        if not any(line.startswith(start) for line in itertools.islice(file, 2, _LINES_COMPARED)):
            return True
    digest = hashlib.sha256()
    with open_unpacked(path) as file:
        for line in file:
            pulse()
            row = line.rstrip(b"\r\n")
            for data in row, line[len(row) :]:
                digest.update(data)
                if digest.digest()[:HASH_BYTES] in hashes:
                    return True
    return False
