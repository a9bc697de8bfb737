"""What previews promise, as rules like those of rules.py."""

from collections import defaultdict

import marks
from history import rows_of
from rules import WINDOW, below, lacks, name, own_steps, rule, worker_reads


def previews(history):
    """Each as a read of just its previewed tables."""
    return [{**read, "rows": read["preview"]} for read in worker_reads(history) if read["preview"]]


@rule
def previews_come_only_when_asked_for(history):
    """Any other read meets the rules above in all its tables."""
    for read in history.events["read"]:
        if read.get("preview") and (not read["asked"] or read["bound"] == 0):
            yield f"{name(read)} is previewed, under bound {read['bound']}"


@rule
def previews_hold_what_is_owed(history):
    """P2, for towers, hot rows and cold rows."""
    for read in previews(history):
        yield from lacks(history, read, {history.lane_of[read["by"]]: own_steps(history, read)})
        yield from lacks(history, read, below(history, read["min_clock"]))
        if read["bound"] is not None:
            yield from lacks(history, read, below(history, read["clock"] - read["bound"]))


@rule
def previews_hold_what_their_reader_has_seen(history):
    """In every shard's part of the tower. The cache mends a reader's own lane, so not that."""
    seen = defaultdict(dict)
    for read in worker_reads(history):
        counts = seen[read["by"]]
        if read["preview"]:
            yield from lacks(history, {**read, "rows": {"tower": read["preview"]["tower"]}}, counts)
        for _, row in rows_of(read):
            for number, lane in enumerate(history.lanes):
                if number != history.lane_of[read["by"]]:
                    count = min(int(row[2 * number]), len(lane.steps))
                    counts[number] = max(counts.get(number, 0), count)


def possible_tokens(history, read, number, count):
    """Of a name's first saved steps and any of those pushed since, `count` in all."""
    lane = history.lanes[number]
    for saved in range(min(count, len(lane.steps)), max(count - 2 * WINDOW, 0) - 1, -1):
        sums = (
            {(saved, lane.sums[saved])}
            if lane.pushed_by(read["at"] + history.skew) >= saved
            else set()
        )
        for step in history.pushed_after(number, saved, read["at"] + history.skew):
            if (
                step.life != read["by"]
                or step.ticket != "dropped"
                or step.settled_at > read["began"]
            ):
                sums |= {(n + 1, total + step.push["token"]) for n, total in sums if n < count}
        yield from (total for n, total in sums if n == count)


@rule
def previews_hold_only_pushed_steps_once_each(history):
    """Nor one that its reader knew to be dropped. Large tokens are rounded, unlike counts."""
    exact = all(abs(step.push["token"]) <= marks.SMALL_TOKEN for step in history.steps.values())
    for read in previews(history):
        for table, row in rows_of(read):
            for number in range(marks.LANES):
                count, tokens = row[2 * number : 2 * number + 2]
                possible = possible_tokens(history, read, number, int(count))
                if count % 1 or not any(tokens == it or not exact for it in possible):
                    yield f"{name(read)}: previewed '{table}' has {count}, {tokens} for w{number}"


def has_uneven_tower(read):
    """As when one shard's part was late."""
    return len(read["preview"].get("tower", [])) > 1


def runs_ahead(read, table):
    newest = max(sum(row[::2]) for _, row in rows_of(read))
    return any(sum(row[::2]) > newest for row in read["preview"].get(table, []))
