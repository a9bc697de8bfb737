"""The ranges of a Delta file's values by its log, which can prove that two files share no row.

They are stored in the pass's cursor, so no number here may change its meaning.
"""

from collections.abc import Sequence
from typing import Any

from paceline._files.parquet import arrow

# The least and the greatest value, of those columns of whole numbers or times that have no nulls.
Ranges = dict[str, Sequence[int]]

_MOST_COLUMNS = 32
_MICROS_A_MILLI = 1000  # The log cuts times to milliseconds.


def ranges_of(files: Any) -> list[Ranges]:
    """Of each in a table of add actions."""
    pa, flat = arrow(), files.flatten()
    ranges: list[Ranges] = [{} for _ in range(len(files))]
    names = [name.removeprefix("min.") for name in flat.column_names if name.startswith("min.")]
    for name in names[:_MOST_COLUMNS]:
        kind = flat[f"min.{name}"].type
        if not (pa.types.is_integer(kind) or pa.types.is_temporal(kind)):
            continue
        whole = pa.int32() if pa.types.is_date32(kind) else pa.int64()
        slack = _MICROS_A_MILLI if pa.types.is_timestamp(kind) else 0
        lows, highs = (flat[f"{end}.{name}"].cast(whole).to_pylist() for end in ("min", "max"))
        nulls = flat[f"null_count.{name}"].to_pylist()
        for each, low, high, count in zip(ranges, lows, highs, nulls, strict=True):
            if count == 0 and None not in (low, high):
                each[name] = low - slack, high + slack
    return ranges


def covering(ranges: Sequence[Ranges]) -> Ranges:
    return {
        name: (min(each[name][0] for each in ranges), max(each[name][1] for each in ranges))
        for name in ranges[0]
        if all(name in each for each in ranges)
    }


def may_share_rows(one: Ranges, other: Ranges) -> bool:
    return all(
        one[name][0] <= other[name][1] and other[name][0] <= one[name][1]
        for name in one.keys() & other.keys()
    )
