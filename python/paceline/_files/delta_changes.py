"""Tells what one version of a Delta table brings, and which of its files may hold old rows."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from paceline._files.delta_deletes import Deletes, Rows, Thinned
from paceline._files.delta_memory import Span, all_remain, outside
from paceline._files.delta_ranges import ranges_of
from paceline._files.delta_table import Snapshot, partitions_of, rows_by_partition, without

REWRITTEN = "was written in version"
_EXPIRED = "may be of commits that left the log before the pass saw them, or may hold old rows"
_REFILLED = "refills a partition that an earlier commit may have deleted, and may hold old rows"
_REPLACES = "may bring back rows that an earlier commit deleted"


@dataclass(frozen=True)
class Change:
    files: Any  # A table of add actions.
    deletes: Deletes  # After it.
    causes: dict[str, str]  # Why files are set aside, by their paths in the log.
    remark: str = ""  # What to say of the version itself.
    is_rewrite: bool = False


@dataclass(frozen=True)
class Changes:
    """After a version of which the pass remembers the `spans` and the `deletes`."""

    spans: Sequence[Span]
    deletes: Deletes
    items: int  # Of the pass, so no commit can have deleted more trained rows.
    count: Callable[[str], int | None]  # The rows of a file by its footer, if that can be read.

    def between(self, before: Snapshot, snapshot: Snapshot) -> Change:
        is_new_layout = before.partition_columns != snapshot.partition_columns
        return self._commit(before.files, snapshot, is_new_layout)

    def since(self, base: int, snapshot: Snapshot) -> Change:
        """For a `base` version that the log no longer has."""
        unproved = outside(snapshot.files, self.spans)
        old, has_all = without(snapshot.files, unproved), all_remain(snapshot.files, self.spans)
        if has_all and base == snapshot.version - 1:
            return self._commit(old, snapshot, is_new_layout=False)
        kept = set(partitions_of(old))
        refills = {each: rows for each, rows in snapshot.rows.items() if each not in kept}
        return Change(
            unproved,
            self.deletes.after_gap({} if has_all else refills),
            dict.fromkeys(unproved["path"].to_pylist(), _EXPIRED),
            f"follows a gap: the log no longer has all commits after version {base}",
        )

    def _commit(self, old: Any, snapshot: Snapshot, is_new_layout: bool) -> Change:
        added, removed = without(snapshot.files, old), without(old, snapshot.files)
        operation = snapshot.operation()
        if operation == "OPTIMIZE":
            return Change(added[:0], self.deletes, {})
        # Where rows cannot be counted, too many are owed, and never too few.
        counts = [each or 0 for each in self._counts(added)]
        gained, lost = _by_partition(added, counts), self._lost_with(removed)
        before = rows_by_partition(old) | lost
        if is_new_layout:
            after = self.deletes.after_new_layout(lost, gained)
        else:
            after = self.deletes.after_commit(before, gained, snapshot.rows)
        owing = self.deletes.after_new_layout({}, {}) if is_new_layout else self.deletes
        # An overwrite brings back only as many rows as it writes beyond those that it replaces.
        back = {
            each: min(rows, gained[each] - lost.get(each, 0) - owing.owed_to(each, before))
            for each, rows in _by_partition(added, _suspect(added, counts, owing.thinned)).items()
        }
        thinned = after.thinned.without(+Counter(back))
        if not is_new_layout:
            deleted = {
                each: rows - gained.get(each, 0)
                for each, rows in lost.items()
                if each in snapshot.rows and rows > gained.get(each, 0)
            }
            files = zip(partitions_of(removed), ranges_of(removed), strict=True)
            thinned = thinned.including(deleted, [of for each, of in files if each in deleted])
        after = replace(after, thinned=thinned)
        if len(removed) == 0 and (operation != "RESTORE" or len(added) == 0):
            return Change(added, after, _causes_of_append(added, before, owing))
        what = f"{operation or 'a commit'} that does not only add rows"
        if len(added) == 0:
            return Change(added, after, {}, f"is {what}")
        cause = f"{REWRITTEN} {snapshot.version} by {what}"
        causes = dict.fromkeys(added["path"].to_pylist(), cause)
        return Change(added, after, causes, is_rewrite=True)

    def _counts(self, files: Any) -> list[int | None]:
        logged = zip(files["path"].to_pylist(), files["num_records"].to_pylist(), strict=True)
        return [self.count(path) if rows is None else rows for path, rows in logged]

    def _lost_with(self, removed: Any) -> Rows:
        counts = self._counts(removed)
        lost = _by_partition(removed, [each or 0 for each in counts])
        for partition, count in zip(partitions_of(removed), counts, strict=True):
            if count is None:
                lost[partition] = max(lost.get(partition, 0), self.items)
        return lost


def _causes_of_append(added: Any, before: Rows, owing: Deletes) -> dict[str, str]:
    causes = {}
    for path, partition, ranges in zip(
        added["path"].to_pylist(), partitions_of(added), ranges_of(added), strict=True
    ):
        if owing.owed_to(partition, before):
            causes[path] = _REFILLED
        elif owing.thinned.may_be_in(partition, ranges):
            causes[path] = _REPLACES
    return causes


def _suspect(added: Any, counts: list[int], thinned: Thinned) -> list[int]:
    """How many rows of each file may be deleted ones."""
    files = zip(counts, partitions_of(added), ranges_of(added), strict=True)
    return [rows if thinned.may_be_in(each, ranges) else 0 for rows, each, ranges in files]


def _by_partition(files: Any, counts: list[int]) -> Rows:
    rows: Counter[str] = Counter()
    for partition, count in zip(partitions_of(files), counts, strict=True):
        rows[partition] += count
    return dict(sorted((+rows).items()))
