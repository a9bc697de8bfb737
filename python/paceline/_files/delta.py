"""A Delta table as the source of a pass: one snapshot, and then the commits that only add rows."""

import json
import os
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any
from urllib.parse import unquote, urlsplit

from paceline._errors import InvalidArgument
from paceline._files.data_file import DataFile, Unusable, describe
from paceline._files.delta_deletes import Deletes
from paceline._files.delta_memory import Span, outside, spans_of
from paceline._files.delta_table import (
    Snapshot,
    partition_scalars,
    partitions_of,
    rows_by_partition,
)
from paceline._files.formats import PARQUET
from paceline._files.former import former_keys
from paceline._files.options import TablePass
from paceline._files.parquet import Parquet, arrow
from paceline._files.source import Part, Source, place_in_shuffle
from paceline._files.survey import Findings, Message, Survey, brief, fault, reading, short, shown

_FILES_AN_ADVANCE = 1024
_EXPIRED = "may be of commits that left the log before the pass saw them, or may hold old rows"
_REFILLED = "refills a partition that an earlier commit may have deleted, and may hold old rows"


@dataclass(frozen=True)
class Cursor:
    """Jobs store it, so no field may change its meaning."""

    table: str  # Its id.
    version: int
    base: int | None  # The version that this one is compared with, unless it is the first.
    taken: int | None  # Of this version's files. None once all are.
    files: str = ""  # The version's Snapshot.digest, once it has been begun.
    # Of the latest version that is all taken:
    spans: Sequence[Span] = ()
    deletes: Deletes = field(default_factory=Deletes)

    @staticmethod
    def parse(text: str) -> "Cursor":
        stored = json.loads(text)
        return Cursor(**stored | {"deletes": Deletes.parse(stored["deletes"])})


@dataclass(frozen=True)
class Change:
    """What one version brings."""

    files: Any  # A table of add actions.
    deletes: Deletes  # After it.
    cause: str = ""  # Why its files are set aside.
    remark: str = ""  # What to say of the version itself.
    refilled: frozenset[str] = frozenset()  # Partitions whose files are set aside.


class DeltaSource(Source):
    def __init__(self, options: TablePass) -> None:
        super().__init__()
        self._options, self._folder = options, Path(options.places()[0]).absolute()
        self.fingerprint, self.place = options.fingerprint(), str(self._folder)
        self._latest: Snapshot | None = None
        self._snapshots: dict[int, Snapshot] = {}
        self._has_retried = False

    def look(self) -> bool:
        if self._options.wait and not os.path.isdir(self._folder / "_delta_log"):
            return False
        earlier, latest = self._latest, Snapshot(self._folder, None, self._options.filters)
        if earlier is not None and (earlier.id, earlier.version) == (latest.id, latest.version):
            return False
        for name in self._options.columns or ():
            if name not in latest.schema.names:
                names = ", ".join(latest.schema.names)
                raise InvalidArgument(f"{self._folder} has no column {name!r}, only {names}")
        self.paths = [shown(self._path_of(each)) for each in latest.files["path"].to_pylist()]
        self._latest, self._snapshots = latest, {}
        return True

    def survey(self, survey: Survey) -> None:
        findings = survey.ask()
        if self._latest is None:
            return
        if findings.has_set_aside and findings.cursor and not self._has_retried:
            survey.tell(kind=PARQUET, retries=True)  # A good copy may have been put back.
        self._has_retried = True
        while cursor := self._next_cursor(findings := survey.ask(), self._latest):
            survey.await_room()
            end, readings = self._advance(cursor, findings, survey)
            survey.advance(PARQUET, findings.cursor, json.dumps(asdict(end)), readings)
        if findings.awaits_whole_listing:
            survey.tell(listed_all=True)

    def open(self, part: Part) -> DataFile:
        details = part.details  # The table may have moved since.
        file = Parquet(self._path_of(details["logged"]), self._options.columns)
        if sum(file.sizes) != part.items or file.path.stat().st_size != details["bytes"]:
            raise Unusable("is not the file that the table's log describes")
        # Columns that were added to the table later are null in it.
        for column in () if self._latest is None else self._latest.schema:
            file.constants[column.name] = arrow().scalar(None, column.type)
        file.constants |= partition_scalars(details["partition"])
        return file

    def _next_cursor(self, findings: Findings, latest: Snapshot) -> Cursor | None:
        """Where the next parts begin, or None if the pass has all."""
        if not findings.cursor:
            return Cursor(latest.id, latest.version, None, 0)
        cursor = Cursor.parse(findings.cursor)
        if cursor.table != latest.id:
            raise InvalidArgument(
                f"pass '{self._options.name}' was begun on another Delta table than {self._folder} "
                "now is: their ids differ. Give this table a pass with a new name"
            )
        self._require_same_history(cursor)
        if cursor.taken is not None:
            return cursor
        if cursor.version >= latest.version:
            return None
        return replace(cursor, version=cursor.version + 1, base=cursor.version, taken=0)

    def _require_same_history(self, cursor: Cursor) -> None:
        """A table that is put back from a backup keeps its id, and uses version numbers again."""
        assert self._latest is not None
        if cursor.version > self._latest.version:  # Another worker may have looked since.
            self._latest = Snapshot(self._folder, None, self._options.filters)
        if cursor.version <= self._latest.version:
            snapshot = self._snapshot(cursor.version)
            if snapshot is None or snapshot.digest == cursor.files:
                return
        raise InvalidArgument(
            f"pass '{self._options.name}' has come to version {cursor.version} of {self._folder}, "
            "but the Delta table no longer has that version as it was. If it was put back from a "
            "backup, roll the job back to before then, or begin a pass with a new name"
        )

    def _advance(
        self, cursor: Cursor, findings: Findings, survey: Survey
    ) -> tuple[Cursor, list[Message]]:
        """The next parts, and the cursor after them."""
        snapshot = self._snapshot(cursor.version)
        if snapshot is None:
            base = -1 if cursor.base is None else cursor.base
            cursor = replace(cursor, version=self._oldest_after(cursor.version), base=base, taken=0)
            return self._advance(cursor, findings, survey)
        change, taken = self._change(snapshot, cursor), cursor.taken or 0
        files = self._in_order(change.files)
        # The job matches a pass of an earlier release with the whole of its first snapshot.
        end = len(files) if findings.is_upgrading else taken + _FILES_AN_ADVANCE
        causes = [
            change.cause or (_REFILLED if partition in change.refilled else "")
            for partition in partitions_of(files[taken:end])
        ]
        readings = self._read(snapshot, files[taken:end], causes, findings, survey)
        if change.remark and not taken:
            readings.append(fault(f"version {cursor.version} of {self.place}", change.remark))
        cursor = replace(cursor, files=snapshot.digest)
        if end < len(files):
            deletes = cursor.deletes.having_seen(snapshot.rows)
            return replace(cursor, taken=end, deletes=deletes), readings
        spans = spans_of(snapshot.files)
        deletes = change.deletes.having_seen(snapshot.rows)
        return replace(cursor, taken=None, spans=spans, deletes=deletes), readings

    def _change(self, snapshot: Snapshot, cursor: Cursor) -> Change:
        deletes = cursor.deletes
        if cursor.base is None:
            return Change(snapshot.files, deletes)
        before = self._snapshot(cursor.base) if cursor.base == cursor.version - 1 else None
        if before is None:
            remark = f"follows a gap: the log no longer has all commits after version {cursor.base}"
            return Change(
                outside(snapshot.files, cursor.spans), deletes.after_gap(), _EXPIRED, remark
            )
        added, removed = snapshot.files_not_in(before), before.files_not_in(snapshot)
        operation = snapshot.operation()
        if operation == "OPTIMIZE":
            return Change(added[:0], deletes)
        rows = rows_by_partition(added)
        after = deletes.after_commit(before.rows, rows, snapshot.rows)
        if len(removed) == 0 and (operation != "RESTORE" or len(added) == 0):
            refilled = frozenset(each for each in rows if deletes.owed_to(each, before.rows))
            return Change(added, after, refilled=refilled)
        what = f"{operation or 'a commit'} that does not only add rows"
        if len(added) == 0:
            return Change(added, after, remark=f"is {what}")
        return Change(added, after, f"was written in version {cursor.version} by {what}")

    def _snapshot(self, version: int) -> Snapshot | None:
        """None if the log has been cleaned up since."""
        assert self._latest is not None
        if version == self._latest.version:
            return self._latest
        if version not in self._snapshots:
            try:
                snapshot = Snapshot(self._folder, version, self._options.filters)
            except InvalidArgument as error:
                is_refusal = error.__cause__ is None
                if is_refusal or version > self._latest.version or not self._latest.oldest_commit():
                    raise
                return None
            kept = {at: each for at, each in self._snapshots.items() if abs(at - version) == 1}
            self._snapshots = kept | {version: snapshot}
        return self._snapshots[version]

    def _oldest_after(self, version: int) -> int:
        assert self._latest is not None
        versions = range(max(version, self._latest.oldest_commit()), self._latest.version + 1)
        return next(each for each in versions if self._snapshot(each) is not None)

    def _in_order(self, files: Any) -> Any:
        """The same for every worker, since the cursor counts them."""
        if (seed := self._options.shuffle) is None:
            return files.sort_by([("modification_time", "ascending"), ("path", "ascending")])
        places = [place_in_shuffle(path, seed) for path in files["path"].to_pylist()]
        return files.take(arrow().compute.sort_indices(arrow().array(places, arrow().binary())))

    def _read(
        self, snapshot: Snapshot, files: Any, causes: list[str], findings: Findings, survey: Survey
    ) -> list[Message]:
        readings: list[Message] = []
        piece = 0
        for action, cause in zip(files.to_struct_array() if causes else (), causes, strict=True):
            survey.check()
            path, rows = self._path_of(action["path"].as_py()), action["num_records"].as_py()
            try:
                # The log's statistics save opening each file. One tells the size of row groups.
                if rows is None or not piece:
                    file = Parquet(path, None)
                    rows, piece = sum(file.sizes), file.piece
            except (Unusable, OSError) as error:
                if rows is None:
                    readings.append(fault(shown(path), describe(error)))
                    continue
            values = action.get("partition") or {}
            details = {"examples": rows, "piece": piece or rows}
            details |= {"logged": action["path"].as_py(), "bytes": action["size_bytes"].as_py()}
            details |= {"partition": snapshot.describe_partition(values)}
            folders = [each for each in path.relative_to(self._folder).parent.parts if "=" in each]
            names = ["/".join([*folders[at:], path.name]) for at in range(len(folders) + 1)]
            name = f"{short(names[0])}#{snapshot.version}#1"
            readings.append(reading(name, shown(path), rows, details) | {"fault": brief(cause)})
            if findings.is_upgrading:
                with suppress(OSError):
                    readings[-1]["former"] = former_keys(path, names, rows)
        return readings

    def _path_of(self, logged: str) -> Path:
        if logged.startswith("/") or urlsplit(logged).path.startswith("/"):
            raise InvalidArgument(
                f"{self._folder} is a Delta table with files in other folders, such as {logged}, "
                "which a pass cannot read"
            )
        return self._folder / unquote(logged)
