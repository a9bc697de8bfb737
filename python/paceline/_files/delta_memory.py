"""What a pass remembers of the files of a Delta table's earlier version, in a bounded space.

It is stored in the pass's cursor, so no hash here may change.
"""

from collections.abc import Sequence
from typing import Any

from paceline._files.delta_table import digest_of
from paceline._files.parquet import arrow

_SPANS = 32

# The first and last time of some files, and the digest of all files between those.
Span = tuple[int, int, str]


def spans_of(files: Any) -> list[Span]:
    times = sorted(set(files["modification_time"].to_pylist()))
    runs = (times[i * len(times) // _SPANS : (i + 1) * len(times) // _SPANS] for i in range(_SPANS))
    return [
        (run[0], run[-1], digest_of(files.filter(_between(run[0], run[-1])))) for run in runs if run
    ]


def outside(files: Any, spans: Sequence[Span]) -> Any:
    """Those of the files that no span proves to have been there when it was made."""
    for first, last, digest in spans:
        if digest_of(files.filter(_between(first, last))) == digest:
            files = files.filter(~_between(first, last))
    return files


def all_remain(files: Any, spans: Sequence[Span]) -> bool:
    """Whether the spans prove that none of their files is gone."""
    return all(digest_of(files.filter(_between(first, last))) == of for first, last, of in spans)


def _between(first: int, last: int) -> Any:
    time = arrow().compute.field("modification_time")
    return (time >= first) & (time <= last)
