"""Chooses files by the values of their partitions."""

from collections.abc import Mapping, Sequence
from typing import Any

from paceline._errors import InvalidArgument
from paceline._files.found import Found, Troubles
from paceline._files.options import Filters
from paceline._files.parquet import arrow
from paceline._files.partitions import integer_keys

STRAY = "is not in a folder key=value for each key that the filters name"


def chosen(values: Mapping[str, Any], count: int, filters: Filters) -> Any:
    """The places of those among `count` files that pass. `values` has a column for each key."""
    pa = arrow()
    try:
        table = pa.table({**values, "#": pa.array(range(count), pa.int64())})
        return table.filter(pa.parquet.filters_to_expression(filters))["#"]
    except (pa.ArrowException, ValueError, TypeError) as error:
        types = [str(column.type) for column in values.values()]
        raise InvalidArgument(
            f"filters must compare the partition columns {list(values)} with values of their "
            f"types, {types}: {str(error).splitlines()[0]}"
        ) from error


def in_window(
    listed: Sequence[Found], filters: Filters, troubles: Troubles, wait: float
) -> list[Found]:
    named = _keys_in(filters) & {key for file in listed for key in file.partition}
    files = []
    for file in listed:
        if file.partition and named <= file.partition.keys():
            files.append(file)
        elif file.status.st_size:
            troubles[file.path] = STRAY
    # With no partition at all, the filters are at fault, unless the first is yet to come.
    has_data = any(
        it.status.st_size and (not wait or it.path.suffix == ".parquet") for it in listed
    )
    if not files and not has_data:
        return []
    pa, partitions = arrow(), [file.partition for file in files]
    keys = set(partitions[0]).intersection(*partitions) if files else set()
    integers = integer_keys(file.path for file in listed)
    texts = {key: pa.array([it[key] for it in partitions], pa.string()) for key in sorted(keys)}
    values = {key: it.cast(pa.int32()) if key in integers else it for key, it in texts.items()}
    return [files[place] for place in chosen(values, len(files), filters).to_pylist()]


def _keys_in(filters: object) -> set[str]:
    """pyarrow also takes a list of such lists."""
    if not isinstance(filters, list | tuple) or not filters:
        return set()
    return {filters[0]} if isinstance(filters[0], str) else set().union(*map(_keys_in, filters))
