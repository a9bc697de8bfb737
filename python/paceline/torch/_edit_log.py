"""The job's list of its latest edits, by which a worker knows that another has made its edit."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import asdict, dataclass, field
from typing import Any

import paceline
from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._kept import Kept
from paceline.torch._landing import Landing
from paceline.torch._stored import EDITS, TABLE

_FORMAT = 1
# Of edits and of their footprints. Those of every step must not push out one of the epoch.
_MOST_IN_LOOPS = 32, 1024
_MOST_ELSEWHERE = 128, 4096


@dataclass
class Edit:
    id: int
    worker: str
    rank: int | None
    line: str  # Of the script.
    epoch: str | None
    turn: int  # How often the worker has come to that line in the epoch.
    loop: int | None  # Which of the worker's loops it was made in.
    clock: int | None  # Of the step in hand.
    at_start: bool  # Of the script, before any loop.
    is_warm_start: bool
    is_load: bool
    checksum: int  # Of the values.
    footprints: dict[str, int]
    entries: list[str]  # Those of the footprints that are not of weights.
    min_clock: int = 0  # It began from every step below this one.
    last_clock: int = -1  # Of the worker's steps.
    landings: dict[str, Landing] = field(default_factory=dict)
    factors: dict[str, float] = field(default_factory=dict)  # Of a warm start that only scales.
    passages: dict[str, list[int]] = field(default_factory=dict)  # As Changes.passages.
    # Of a load, or an edit between loops. See _early_loads.py.
    version: int = 0  # The last that is known to lack it.
    stepped_at: int = 0
    count: int = 0
    site: int = 0
    launch: int = 0  # That a warm start was loaded in. See _first_weights.py.

    @staticmethod
    def of(stored: Mapping[str, Any]) -> "Edit":
        """A record may have other fields too."""
        edit = Edit(**{key: it for key, it in stored.items() if key in Edit.__annotations__})
        edit.landings = {table: Landing(*it) for table, it in edit.landings.items()}
        return edit

    @property
    def is_before_all(self) -> bool:
        """Whether it is in editing(), where a restarted script comes by again."""
        return self.at_start and self.epoch is None and not self.is_warm_start

    @property
    def is_absolute(self) -> bool:
        """Whether its values do not depend on what the job held."""
        return self.is_load or self.is_warm_start

    def is_at(self, other: "Edit") -> bool:
        return (self.epoch, self.line, self.turn) == (other.epoch, other.line, other.turn)

    def has_maker_of(self, other: "Edit") -> bool:
        """It may have been restarted."""
        return other.worker == self.worker or (self.rank is not None and other.rank == self.rank)

    def is_like(self, other: "Edit") -> bool:
        """Whether both change the same weights, or this finds nothing left to change.

        A counter that two edits move does not make them one, if their weights differ.
        """
        places = {it for it in self.footprints.items() if it[0] not in self.entries}
        places = places or set(self.footprints.items())
        return not places or not places.isdisjoint(other.footprints.items())

    def continues(self, other: "Edit", table: str) -> bool:
        """Whether it began from exactly what the other left."""
        own, its = self.passages.get(table), other.passages.get(table)
        return own is not None and its is not None and own[0] == its[1]

    def lands_as(self, other: "Edit", table: str, for_sure: bool = False) -> bool:
        own, its = self.landings.get(table), other.landings.get(table)
        return own is not None and its is not None and own.is_where(its, for_sure)


@dataclass
class EditLog:
    version: int  # It was read at this one, or later.
    edits: list[Edit] = field(default_factory=list)
    pieces_left: int = 0  # Of the last edit, if release 0.4.0 left it half written.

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
        return EditLog(first.version, list(map(Edit.of, fields["edits"])), fields["pieces_left"])

    @property
    def ids(self) -> set[int]:
        return {it.id for it in self.edits}

    @property
    def whole(self) -> list[Edit]:
        """An edit that was left half written is not one that anybody could repeat."""
        return self.edits[:-1] if self.pieces_left else self.edits

    def over(self, edit: Edit, others: Iterable[str] = ()) -> list[Edit]:
        """The later edits of its tables, or of those others."""
        later, tables = self.edits[self.edits.index(edit) + 1 :], {*edit.footprints, *others}
        return [it for it in later if not tables.isdisjoint(it.footprints)]

    def atom_with(self, edit: Edit) -> Atom:
        edits = [*self.whole, edit]
        kept = _latest([it for it in edits if it.loop is not None], *_MOST_IN_LOOPS)
        kept |= _latest([it for it in edits if it.loop is None], *_MOST_ELSEWHERE)
        listed = [asdict(it) for it in edits if it.id in kept]
        fields = {"format": _FORMAT, "edits": listed, "pieces_left": 0}
        return Kept(TABLE).atom(EDITS, json.dumps(fields).encode())


def _latest(edits: list[Edit], most: int, most_footprints: int) -> set[int]:
    edits = edits[-most:]
    while len(edits) > 1 and sum(len(it.footprints) for it in edits) > most_footprints:
        del edits[0]
    return {it.id for it in edits}
