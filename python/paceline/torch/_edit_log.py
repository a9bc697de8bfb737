"""The job's list of its latest edits, by which a worker knows that another has made its edit."""

import json
import time
from dataclasses import asdict, dataclass, field

import paceline
from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._kept import Kept
from paceline.torch._stored import EDITS, TABLE

_FORMAT = 1
_MOST_EDITS = 32
_MOST_FOOTPRINTS = 1024
_SECONDS_FOR_A_PIECE = 120.0


@dataclass
class Edit:
    id: int
    worker: str
    rank: int | None
    line: str  # Of the script.
    epoch: str | None
    at_start: bool  # Of the script, before any loop.
    is_warm_start: bool
    is_load: bool
    checksum: int  # Of the values.
    footprints: dict[str, int]

    def is_like(self, other: "Edit") -> bool:
        """Whether another worker has run the same line of the script on the same weights."""
        if other.worker == self.worker or other.line != self.line:
            return False
        if self.is_load and other.is_load:
            return bool(self.footprints.keys() & other.footprints.keys())
        return bool(self.footprints.items() & other.footprints.items())


@dataclass
class EditLog:
    version: int  # It was read at this one, or later.
    edits: list[Edit] = field(default_factory=list)
    pieces_left: int = 0  # Of the last edit, if it is too large for one assignment.

    @staticmethod
    def read(observer: paceline.Observer, timeout: float | None = None) -> "EditLog":
        kept = Kept(TABLE)
        try:
            first = observer.read({TABLE: kept.keys([EDITS])}, timeout=timeout)
        except InvalidArgument:
            if TABLE in observer.tables(timeout=timeout):
                raise
            return EditLog(0)  # A rollback has removed it.
        if not (found := kept.read(observer, [EDITS], first[TABLE], timeout=timeout)):
            return EditLog(first.version)
        fields = json.loads(found[EDITS])
        if fields["format"] > _FORMAT:
            raise InvalidArgument("a later release of Paceline has edited this model: upgrade")
        return EditLog(first.version, [Edit(**it) for it in fields["edits"]], fields["pieces_left"])

    @staticmethod
    def read_when_quiet(observer: paceline.Observer, worker: str) -> "EditLog":
        """Waits for as long as another worker goes on with the pieces of an edit."""
        log, moved_at = EditLog.read(observer), time.monotonic()
        while log.pieces_left and log.edits[-1].worker != worker:
            if time.monotonic() - moved_at > _SECONDS_FOR_A_PIECE:
                break
            time.sleep(0.1)
            before, log = log, EditLog.read(observer)
            if (log.edits, log.pieces_left) != (before.edits, before.pieces_left):
                moved_at = time.monotonic()
        return log

    @property
    def ids(self) -> set[int]:
        return {it.id for it in self.edits}

    def atom_with(self, edit: Edit, pieces_left: int) -> Atom:
        # An edit that was left half written is not one that anybody could repeat.
        edits = [*(self.edits[:-1] if self.pieces_left else self.edits), edit][-_MOST_EDITS:]
        while len(edits) > 1 and sum(len(it.footprints) for it in edits) > _MOST_FOOTPRINTS:
            del edits[0]
        fields = {"format": _FORMAT, "edits": list(map(asdict, edits)), "pieces_left": pieces_left}
        return Kept(TABLE).atom(EDITS, json.dumps(fields).encode())
