"""What a pass remembers of a Delta table's deleted rows, in case they are written again.

Jobs store it in the pass's cursor, so no field may change its meaning.
"""

import json
from dataclasses import dataclass, field, replace
from typing import Any

from paceline._files.delta_ranges import Ranges, covering, may_share_rows

# The rows of each partition, by its values as a JSON list of texts.
Rows = dict[str, int]

# Every answer to a worker carries the cursor, so it must stay small.
_MOST_NAMED = 64


@dataclass(frozen=True)
class Span:
    """Covers any number of partitions in a fixed size, and also some that lie between them."""

    rows: int = 0  # Of the largest. With 0 it covers none.
    lows: list[list[str]] = field(default_factory=list)  # In each order of _sort_keys.
    highs: list[list[str]] = field(default_factory=list)

    def covers(self, partition: str) -> bool:
        bounds = zip(self.lows, _sort_keys(partition), self.highs, strict=False)
        return self.rows > 0 and all(low <= key <= high for low, key, high in bounds)

    def including(self, partitions: Rows) -> "Span":
        span = self
        for partition, rows in partitions.items():
            keys = _sort_keys(partition)
            lows, highs = (span.lows, span.highs) if span.rows else (keys, keys)
            span = Span(max(span.rows, rows), [*map(min, lows, keys)], [*map(max, highs, keys)])
        return span


@dataclass(frozen=True)
class Thinned:
    """Rows that were deleted from partitions which kept others, and not yet written again."""

    owed: Rows = field(default_factory=dict)  # Oldest first.
    partitions: Span = Span()  # Earlier ones, beyond those.
    rows: int = 0  # Of all the earlier ones.
    ranges: Ranges = field(default_factory=dict)  # Of the files that they were in.

    def __bool__(self) -> bool:
        return bool(self.owed or self.rows)

    def may_be_in(self, partition: str, ranges: Ranges) -> bool:
        is_owed = partition in self.owed or self.partitions.covers(partition)
        return is_owed and may_share_rows(self.ranges, ranges)

    def including(self, deleted: Rows, ranges: list[Ranges]) -> "Thinned":
        if not deleted:
            return self
        owed = dict(self.owed)
        for each in sorted(deleted, key=_sort_keys):
            owed[each] = owed.pop(each, 0) + deleted[each]
        earlier = {each: owed.pop(each) for each in list(owed)[:-_MOST_NAMED]}
        return Thinned(
            owed,
            self.partitions.including(earlier),
            self.rows + sum(earlier.values()),
            covering([*ranges, self.ranges] if self else ranges),
        )

    def without(self, written: Rows) -> "Thinned":
        owed, rows = dict(self.owed), self.rows
        for each, count in written.items():
            owed[each] = owed.get(each, 0) - count
            if owed[each] < 0 and self.partitions.covers(each):
                rows += owed[each]
        owed = {each: count for each, count in owed.items() if count > 0}
        left = Thinned(owed, self.partitions if rows > 0 else Span(), max(rows, 0), self.ranges)
        return left or Thinned()


@dataclass(frozen=True)
class Deletes:
    owed: Rows = field(default_factory=dict)  # Deleted, and not yet written again. Oldest first.
    earlier: Span = Span()  # Partitions that may have been deleted, beyond those.
    seen: Span = Span()  # All that the pass may have trained.
    thinned: Thinned = Thinned()
    anywhere: int = 0  # Rows that were deleted while the table had other partition columns.

    @staticmethod
    def parse(stored: dict[str, Any]) -> "Deletes":
        spans = {name: Span(**stored[name]) for name in ("earlier", "seen")}
        thinned = stored.get("thinned", {})
        thinned |= {"partitions": Span(**thinned.get("partitions", {}))}
        stored = stored | spans | {"thinned": Thinned(**thinned)}
        return Deletes(**stored)

    def owed_to(self, partition: str, before: Rows) -> int:
        """How many of the next rows that are written to it may be old ones."""
        return self._owed_only_to(partition, before) + self.anywhere

    def _owed_only_to(self, partition: str, before: Rows) -> int:
        may_be_earlier = partition not in before and self.earlier.covers(partition)
        return self.owed.get(partition, self.earlier.rows if may_be_earlier else 0)

    def having_seen(self, partitions: Rows) -> "Deletes":
        return replace(self, seen=self.seen.including(partitions))

    def after_gap(self, refills: Rows) -> "Deletes":
        """The commits that are lost may have deleted any partition, and begun these `refills`."""
        owed = {
            each: max(self.owed.get(each, 0), self.seen.rows - rows)
            for each, rows in refills.items()
            if self.seen.covers(each)
        }
        return replace(self, earlier=self.seen)._owing(self.owed | owed)

    def after_commit(self, before: Rows, added: Rows, after: Rows) -> "Deletes":
        owed = self.owed | {each: self._owed_only_to(each, before) - added[each] for each in added}
        for each in sorted(before.keys() - after.keys(), key=_sort_keys):
            owed[each] = owed.pop(each, 0) + before[each]
        return replace(self, anywhere=max(self.anywhere - sum(added.values()), 0))._owing(owed)

    def after_new_layout(self, removed: Rows, added: Rows) -> "Deletes":
        """A commit that changes the partition columns empties the table, unless others have."""
        rows = self.anywhere + sum((removed or self.owed).values()) - sum(added.values())
        return Deletes(anywhere=max(rows, 0))

    def _owing(self, owed: Rows) -> "Deletes":
        left = [(each, rows) for each, rows in owed.items() if rows > 0]
        earlier = self.earlier.including(dict(left[:-_MOST_NAMED]))
        return replace(self, owed=dict(left[-_MOST_NAMED:]), earlier=earlier)


def _sort_keys(partition: str) -> list[list[str]]:
    """One that begins at each column, so that a new day is last in one of the orders, in both
    (year, month, day) and (country, date). Shorter values come first, which sorts numbers."""
    values = ["" if each is None else f"{len(each):04}{each}" for each in json.loads(partition)]
    return [values[at:] for at in range(len(values))]
