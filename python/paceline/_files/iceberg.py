"""An Iceberg table as the source of a pass: one snapshot, and then those that only add rows."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from paceline._errors import InvalidArgument
from paceline._files.data_file import PartData
from paceline._files.iceberg_file import IcebergFile
from paceline._files.iceberg_table import (
    Commit,
    Manifests,
    files_with_deleted_rows,
    history_of,
    load_latest,
    rows_by_partition,
)
from paceline._files.options import TablePass
from paceline._files.source import LoggedSource, Part
from paceline._files.survey import Findings, Message, Survey, brief, fault, reading, short
from paceline._files.table_deletes import Deletes
from paceline._files.table_files import EXPIRED, Change, in_order, require_columns
from paceline._files.table_memory import Span, digest_of, outside, spans_of

_FILES_AN_ADVANCE = 1024
_UNKNOWN_FILES = "unknown"  # It equals no digest.


@dataclass(frozen=True)
class Cursor:
    """Jobs store it, so no field may change its meaning."""

    table: str  # Its UUID.
    snapshot: int
    age: list[int]  # See _age_of.
    taken: int | None = 0  # Of this snapshot's files. None once all are.
    # Of the latest snapshot that is all taken:
    files: str | None = None  # Their digest.
    spans: Sequence[Span] = ()
    deletes: Deletes = field(default_factory=Deletes)

    @staticmethod
    def parse(text: str) -> "Cursor":
        stored = json.loads(text)
        return Cursor(**stored | {"deletes": Deletes.parse(stored["deletes"])})


class IcebergSource(LoggedSource):
    kind = "iceberg"

    def __init__(self, options: TablePass) -> None:
        super().__init__()
        assert options.iceberg is not None
        self._options, self._given = options, options.iceberg
        self.fingerprint, self.place = options.fingerprint(), ".".join(self._given.name())
        self._manifests = Manifests(options.filters)
        self._table: Any = None
        self._history: list[Any] = []

    def look(self) -> bool:
        earlier = self._history[-1:]
        self._load()
        if self._history[-1:] == earlier:
            return False
        if self._history:
            latest = self._manifests.commit(self._table, self._history[-1], lambda: None)
            self.paths = latest.files["path"].to_pylist()
        return True

    def next_parts(self, findings: Findings, survey: Survey) -> tuple[Cursor, list[Message]] | None:
        if findings.cursor:
            cursor = self._next_cursor(Cursor.parse(findings.cursor))
        elif self._history:
            latest = self._history[-1]
            cursor = Cursor(_id_of(self._table), latest.snapshot_id, _age_of(latest))
        else:
            cursor = None
        return None if cursor is None else self._advance(cursor, survey)

    def open(self, part: Part) -> PartData:
        table, details = self._table, part.details
        if details["schema"] not in table.schemas() or details["spec"] not in table.specs():
            table = load_latest(self._given)  # Another worker has looked since.
        self._require_same_table(table, details["table"])
        return IcebergFile(table, part, self._options.columns)

    def _load(self) -> None:
        table = load_latest(self._given)
        names = [column.name for column in table.schema().fields]
        require_columns(self.place, self._options.columns, names)
        self._table, self._history = table, history_of(table)

    def _next_cursor(self, cursor: Cursor) -> Cursor | None:
        """Where the next parts begin, or None if the pass has all."""
        if self._place_of(cursor) is None:  # Another worker may have looked since.
            self._load()
        self._require_same_table(self._table, cursor.table)
        if (place := self._place_of(cursor)) is None:
            self._require_expired(cursor)
            following = self._history[0]
            if cursor.taken is not None or not _is_next(following, cursor):
                cursor = replace(cursor, files=_UNKNOWN_FILES)
        elif cursor.taken is not None:
            return cursor
        elif place + 1 < len(self._history):
            following = self._history[place + 1]
        else:
            return None
        return replace(cursor, snapshot=following.snapshot_id, age=_age_of(following), taken=0)

    def _place_of(self, cursor: Cursor) -> int | None:
        ids = [each.snapshot_id for each in self._history]
        return ids.index(cursor.snapshot) if cursor.snapshot in ids else None

    def _require_same_table(self, table: Any, uuid: str) -> None:
        if uuid != _id_of(table):
            raise InvalidArgument(
                f"pass '{self._options.name}' was begun on another Iceberg table than {self.place} "
                "now is: their UUIDs differ. Give this table a pass with a new name"
            )

    def _require_expired(self, cursor: Cursor) -> None:
        """A history that reaches back past the cursor, and lacks it, has taken another way."""
        if not self._history or _age_of(self._history[0]) <= cursor.age:
            raise InvalidArgument(
                f"pass '{self._options.name}' has come to snapshot {cursor.snapshot} of "
                f"{self.place}, but the Iceberg table has been rolled back to before that. Roll "
                "the job back too, or begin a pass with a new name"
            )

    def _advance(self, cursor: Cursor, survey: Survey) -> tuple[Cursor, list[Message]]:
        snapshot = self._table.snapshot_by_id(cursor.snapshot)
        commit = self._manifests.commit(self._table, snapshot, survey.check)
        change, taken = _change(commit, cursor), cursor.taken or 0
        if cursor.files is None and not taken:
            self._refuse_deleted_rows(snapshot, commit)
        self._refuse_other_formats(change.files)
        files, end = in_order(change.files, self._options.shuffle), taken + _FILES_AN_ADVANCE
        readings = [self._reading(each, change, cursor) for each in files[taken:end].to_pylist()]
        if change.remark and not taken:
            readings.append(fault(f"snapshot {cursor.snapshot} of {self.place}", change.remark))
        rows = rows_by_partition(commit.files)
        if end < len(files):
            return replace(cursor, taken=end, deletes=cursor.deletes.having_seen(rows)), readings
        cursor = replace(cursor, files=digest_of(commit.files), spans=spans_of(commit.files))
        return replace(cursor, taken=None, deletes=change.deletes.having_seen(rows)), readings

    def _reading(self, file: dict[str, Any], change: Change, cursor: Cursor) -> Message:
        path, rows = file["path"], file["rows"]
        details = {"examples": rows, "piece": rows // max(file["pieces"], 1)}
        details |= {"table": cursor.table, "schema": self._table.schema().schema_id}
        details |= {"spec": file["spec"], "partition": file["partition"]}
        name = f"{short(path.rpartition('/')[2])}#{cursor.snapshot}#1"
        cause = brief(change.cause_for(file["partition"]))
        return reading(name, path, rows, details) | {"fault": cause}

    def _refuse_deleted_rows(self, snapshot: Any, commit: Commit) -> None:
        paths = commit.files["path"].to_pylist()
        if affected := files_with_deleted_rows(self._table, snapshot).intersection(paths):
            raise InvalidArgument(
                f"{self.place} is an Iceberg table whose delete files remove rows of "
                f"{min(affected)}, so a pass cannot begin on it. Compact it first"
            )

    def _refuse_other_formats(self, files: Any) -> None:
        if others := set(files["format"].unique().to_pylist()) - {"PARQUET"}:
            raise InvalidArgument(
                f"{self.place} is an Iceberg table with {min(others)} files, and a pass reads only "
                "Parquet"
            )


def _change(commit: Commit, cursor: Cursor) -> Change:
    deletes = cursor.deletes
    if cursor.files is None:
        return Change(commit.files, deletes)
    if digest_of(commit.before) != cursor.files:
        remark = "follows a gap: snapshots before it expired before the pass had taken them"
        return Change(outside(commit.files, cursor.spans), deletes.after_gap(), EXPIRED, remark)
    if commit.operation == "replace":  # A compaction.
        return Change(commit.added[:0], deletes)
    before, added = rows_by_partition(commit.before), rows_by_partition(commit.added)
    after = deletes.after_commit(before, added, rows_by_partition(commit.files))
    if not commit.removes_rows:
        refilled = frozenset(each for each in added if deletes.owed_to(each, before))
        return Change(commit.added, after, refilled=refilled)
    what = f"a commit ({commit.operation or 'unnamed'}) that does not only add rows"
    if len(commit.added) == 0:
        return Change(commit.added, after, remark=f"is {what}")
    return Change(commit.added, after, f"was written in snapshot {cursor.snapshot} by {what}")


def _is_next(snapshot: Any, cursor: Cursor) -> bool:
    """pyiceberg forgets a snapshot's parent when it expires that, and Java's library does not."""
    is_child: bool = snapshot.parent_snapshot_id == cursor.snapshot
    return is_child or _age_of(snapshot)[0] == cursor.age[0] + 1


def _id_of(table: Any) -> str:
    return str(table.metadata.table_uuid)


def _age_of(snapshot: Any) -> list[int]:
    """Later snapshots have greater ones. Format 1 has only the time."""
    return [snapshot.sequence_number or 0, snapshot.timestamp_ms]
