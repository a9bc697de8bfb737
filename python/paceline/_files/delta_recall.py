"""Finds in a Delta table's log the deletes that a cursor of release 0.8.0 has no record of."""

from collections.abc import Callable
from dataclasses import replace

from paceline._files.delta_changes import Changes
from paceline._files.delta_deletes import Deletes
from paceline._files.delta_table import Snapshot, without

# None if the log no longer has that version.
Versions = Callable[[int], Snapshot | None]


def recall_deletes(changes: Changes, version: int, versions: Versions) -> Deletes:
    """Completes those of `changes`, which are as of that version."""
    found = Deletes()
    for at in range(_before_any_loss(changes.items, version, versions), version):
        if (before := versions(at)) and (after := versions(at + 1)):
            found = replace(changes, deletes=found).between(before, after).deletes
    return replace(changes.deletes, thinned=found.thinned, anywhere=found.anywhere)


def _before_any_loss(items: int, version: int, versions: Versions) -> int:
    """The latest version with just as many rows as the pass had taken by then, or else the log's
    oldest. Rows that were deleted before the pass began were never trained."""
    while version > 0 and (after := versions(version)) and _rows_of(after) != items:
        if (before := versions(version - 1)) is None:
            break
        if len(without(before.files, after.files)) == 0:
            items -= _rows_of(after) - _rows_of(before)
        version -= 1
    return version


def _rows_of(snapshot: Snapshot) -> int:
    return sum(snapshot.rows.values())
