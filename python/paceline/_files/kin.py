"""Tells what text with a new hash has of the files that the pass has taken.

It completes a Reading, which the job then judges by the rules of docs/data.md.
"""

import hashlib
import itertools
import json
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from paceline._files.data_file import HASH_BYTES, Pulse, Summary, number_of
from paceline._files.finding import Found
from paceline._files.former import start_of_growth
from paceline._files.survey import Message, Survey, encode
from paceline._files.text import OPENING_BYTES
from paceline._files.unpacking import open_unpacked

_SHORT_AND_TAKEN = 1  # The opening that the job gives such text.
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

    def details_from(self, skip: int, lines: int = 0) -> str:
        """Those of text without so many bytes, which have at least so many lines."""
        details = json.loads(self.source["details"])
        return json.dumps(details | {"skip": skip, "examples": details["examples"] - lines})


class TextKin:
    """Finds the text that a file has grown from, where no opening of this release shows that."""

    def __init__(self, survey: Survey) -> None:
        self._survey = survey

    @cached_property
    def _short(self) -> set[bytes]:
        return self._survey.find_kin([_SHORT_AND_TAKEN]).get(_SHORT_AND_TAKEN, set())

    def complete(self, read: FirstRead, pulse: Pulse) -> None:
        with open_unpacked(read.file.path) as file:
            first, rest = file.readline(), file.read(OPENING_BYTES)
        read.reading["rest"] = {}
        if self._short:
            self._skip_short_start(read, first, rest)
        origins = self._survey.findings.grown
        if origins and (skip := start_of_growth(read.file.path, origins)):
            read.reading["former"]["grown_details"] = read.details_from(skip)
        if len(rest) == OPENING_BYTES and b"\n" not in rest:
            # Release 0.8.0 took no more of a long second line for its opening.
            opening = number_of(rest)
            hashes = self._survey.find_kin([opening]).get(opening)
            if hashes and _is_kin_of_wide(read.file.path, rest, hashes, pulse):
                read.source["opening"] = opening

    def _skip_short_start(self, read: FirstRead, first: bytes, rest: bytes) -> None:
        digest, starts = hashlib.sha256(first), []
        for end in range(1, len(rest)):
            digest.update(rest[end - 1 : end])
            if (start := digest.digest()[:HASH_BYTES]) in self._short and _is_telling(rest[:end]):
                starts.append((end, start))
        if not starts:
            return
        end = starts[-1][0]
        if not rest.startswith((b"\n", b"\r"), end):
            end = rest.rfind(b"\n", 0, end) + 1  # It may have had only a part of its last line.
        details = read.details_from(len(first) + end, 1 + rest.count(b"\n", 0, end))
        after = [encode(start) for _, start in starts[-_MOST_STARTS:]]
        read.reading["rest"] = {"after": after, "details": details}


def _is_telling(lines: bytes) -> bool:
    """Whether text that begins with these shares its rows. Comments are often a banner."""
    rows = {line for line in lines.splitlines(keepends=True) if not line.startswith(b"#")}
    return sum(map(len, rows)) >= _TELLING_BYTES


def _is_kin_of_wide(path: Path, start: bytes, hashes: set[bytes], pulse: Pulse) -> bool:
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
