"""Chooses files by the values of their partitions."""

from collections.abc import Mapping, Sequence
from typing import Any

from paceline._errors import InvalidArgument
from paceline._files.found import Found
from paceline._files.options import Filters
from paceline._files.parquet import arrow
from paceline._files.partitions import integer_keys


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


def in_window(files: Sequence[Found], filters: Filters) -> list[Found]:
    if not files:
        return []
    pa, partitions = arrow(), [file.partition for file in files]
    keys = set(partitions[0]).intersection(*partitions)
    if odd := {key for each in partitions for key in each} - keys:
        for key in odd & {it[0] for it in filters if isinstance(it[0], str)}:
            file = next(file for file in files if key not in file.partition)
            raise InvalidArgument(f"filters name {key}, but {file.shown} is in no folder {key}=")
    integers = integer_keys(file.path for file in files)
    texts = {key: pa.array([it[key] for it in partitions], pa.string()) for key in sorted(keys)}
    values = {key: it.cast(pa.int32()) if key in integers else it for key, it in texts.items()}
    return [files[place] for place in chosen(values, len(files), filters).to_pylist()]
