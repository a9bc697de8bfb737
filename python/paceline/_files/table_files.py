"""What passes over Delta and Iceberg tables share.

Both list a version's files in a pyarrow.Table, with a "path" and a "modification_time" for each.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from paceline._errors import InvalidArgument
from paceline._files.options import Filters
from paceline._files.parquet import arrow
from paceline._files.source import place_in_shuffle
from paceline._files.table_deletes import Deletes

EXPIRED = "may be of commits that left the log before the pass saw them, or may hold old rows"
_REFILLED = "refills a partition that an earlier commit may have deleted, and may hold old rows"


@dataclass(frozen=True)
class Change:
    """What one version brings."""

    files: Any
    deletes: Deletes  # After it.
    cause: str = ""  # Why its files are set aside.
    remark: str = ""  # What to say of the version itself.
    refilled: frozenset[str] = frozenset()  # Partitions whose files are set aside.

    def cause_for(self, partition: str) -> str:
        """Why a file there is set aside, if it is."""
        return self.cause or (_REFILLED if partition in self.refilled else "")


def choose(files: Any, partitions: dict[str, Any], filters: Filters) -> Any:
    """`partitions` has each partition column, with a value for each file."""
    pa = arrow()
    numbered = pa.table({**partitions, "#": pa.array(range(len(files)), pa.int64())})
    try:
        return files.take(numbered.filter(pa.parquet.filters_to_expression(filters))["#"])
    except (pa.ArrowException, ValueError, TypeError) as error:
        raise InvalidArgument(
            f"filters must compare the table's partition columns {list(partitions)} with values "
            f"of their types: {str(error).splitlines()[0]}"
        ) from error


def in_order(files: Any, seed: int | None) -> Any:
    """The same for every worker, since the cursor counts them."""
    if seed is None:
        return files.sort_by([("modification_time", "ascending"), ("path", "ascending")])
    places = [place_in_shuffle(path, seed) for path in files["path"].to_pylist()]
    return files.take(arrow().compute.sort_indices(arrow().array(places, arrow().binary())))


def require_columns(table: str, wanted: Sequence[str] | None, names: Sequence[str]) -> None:
    for name in wanted or ():
        if name not in names:
            raise InvalidArgument(f"{table} has no column {name!r}, only {', '.join(names)}")
