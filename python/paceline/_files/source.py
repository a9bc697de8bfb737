"""What a pass needs of the place that its data comes from.

A source tells the job about new parts, and opens a part for whichever worker gets its items. Parts
have their identity in one of two ways. A source of plain files hashes them, and the job applies the
rules of docs/data.md: see folder.py. A source with a log tells the job which parts lie between two
cursors, and the job takes them only if the first is the pass's own: see LoggedSource.
"""

import hashlib
import json
import os
from abc import ABC, abstractmethod
from dataclasses import asdict, dataclass
from typing import Any

from paceline import _native
from paceline._files.data_file import PartData
from paceline._files.survey import Findings, Message, Survey


@dataclass(frozen=True)
class Part:
    """A run of the pass's items, as the job hands it out."""

    name: bytes
    first: int
    items: int
    path: str  # Empty if an earlier release took it in, and its file has not turned up since.
    hash: bytes
    stamp: int
    encoded_details: bytes
    is_former: bool  # An earlier release took it in.
    refusal: str

    @staticmethod
    def of(file: _native.File) -> "Part":
        return Part(
            file.part.name,
            file.part.first,
            file.part.items,
            file.path.decode(),
            bytes(file.hash),
            file.stamp,
            file.details,
            file.is_former,
            file.refusal.decode(),
        )

    @property
    def details(self) -> dict[str, Any]:
        """As its source gave them. All have "examples", and the items of a typical "piece"."""
        details: dict[str, Any] = json.loads(self.encoded_details)
        return details

    @property
    def shown(self) -> str:
        """As `retire` takes it."""
        return self.path or self.name.decode().rsplit("#", 2)[0]


class Source(ABC):
    """Only `survey` runs in another thread than the loop's, and never at once with `look`."""

    fingerprint: str  # All workers of a pass must give the same.
    place: str  # For messages.
    unit = "files"  # What its paths are.
    most_seconds_unseen = 0.0  # A loop that has long been waiting may look this seldom.

    def __init__(self) -> None:
        # As of the latest look:
        self.paths: list[str] = []  # Of all that it has seen.
        self.unfinished: list[str] = []  # They are being written, and worth waiting for.
        self.troubles: dict[str, str] = {}  # What it had to leave out, and why.

    @abstractmethod
    def look(self) -> bool:
        """Sees what is there now. Returns whether a survey could tell the job anything new."""

    @abstractmethod
    def survey(self, survey: Survey) -> None:
        """Returns once the job knows all that the latest look found."""

    @abstractmethod
    def open(self, part: Part) -> PartData:
        """Raises Unusable or OSError unless it finds the very examples that the part stands for."""

    def distrust(self, part: Part) -> None:
        """The part has been set aside. Offering the same file again would only fail again."""
        return

    def close(self) -> None:
        """Frees what it keeps for reading."""
        return


class LoggedSource(Source):
    kind: str  # The job stores it.
    retries = True  # Whether a new loop tries again what could not be read.

    @abstractmethod
    def next_parts(self, findings: Findings, survey: Survey) -> tuple[Any, list[Message]] | None:
        """The next cursor, as a dataclass, and the parts up to it. None if the pass has all."""

    def survey(self, survey: Survey) -> None:
        findings = survey.ask()
        if findings.has_set_aside and findings.cursor and self.retries:
            survey.tell(kind=self.kind, retries=True)  # A good copy may have been put back.
        self.retries = False
        while found := self.next_parts(findings := survey.ask(), survey):
            end, readings = found
            survey.await_room()
            survey.advance(self.kind, findings.cursor, json.dumps(asdict(end)), readings)
        if findings.awaits_whole_listing:
            survey.tell(listed_all=True)


def place_in_shuffle(name: str | os.PathLike[str], seed: int) -> bytes:
    """Files are taken in the order of these."""
    return hashlib.sha256(b"%d %s" % (seed, os.fsencode(name))).digest()
