"""What a pass remembers of a Delta table's deleted partitions, in case they are written again.

Jobs store it in the pass's cursor, so no field may change its meaning.
"""

import json
from dataclasses import dataclass, field, replace
from typing import Any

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
class Deletes:
    owed: Rows = field(default_factory=dict)  # Deleted, and not yet written again. Oldest first.
    earlier: Span = Span()  # Partitions that may have been deleted, beyond those.
    seen: Span = Span()  # All that the pass may have trained.

    @staticmethod
    def parse(stored: dict[str, Any]) -> "Deletes":
        return Deletes(stored["owed"], Span(**stored["earlier"]), Span(**stored["seen"]))

    def owed_to(self, partition: str, before: Rows) -> int:
        """How many of the next rows that are written to it may be old ones."""
        may_be_earlier = partition not in before and self.earlier.covers(partition)
        return self.owed.get(partition, self.earlier.rows if may_be_earlier else 0)

    def having_seen(self, partitions: Rows) -> "Deletes":
        return replace(self, seen=self.seen.including(partitions))

    def after_gap(self) -> "Deletes":
        """The commits that are lost may have deleted any partition."""
        return replace(self, earlier=self.seen)

    def after_commit(self, before: Rows, added: Rows, after: Rows) -> "Deletes":
        owed = self.owed | {each: self.owed_to(each, before) - added[each] for each in added}
        for each in sorted(before.keys() - after.keys(), key=_sort_keys):
            owed[each] = owed.pop(each, 0) + before[each]
        left = [(each, rows) for each, rows in owed.items() if rows > 0]
        earlier = self.earlier.including(dict(left[:-_MOST_NAMED]))
        return replace(self, owed=dict(left[-_MOST_NAMED:]), earlier=earlier)


def _sort_keys(partition: str) -> list[list[str]]:
    """One that begins at each column, so that a new day is last in one of the orders, in both
    (year, month, day) and (country, date). Shorter values come first, which sorts numbers."""
    values = ["" if each is None else f"{len(each):04}{each}" for each in json.loads(partition)]
    return [values[at:] for at in range(len(values))]
