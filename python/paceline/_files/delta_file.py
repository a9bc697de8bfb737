"""A Parquet file as rows of its Delta table."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from paceline._files.data_file import Unusable
from paceline._files.delta_table import partition_scalars
from paceline._files.parquet import Parquet, arrow, damage
from paceline._files.source import Part

NOT_AS_LOGGED = "is not the file that the table's log describes"


class DeltaFile(Parquet):
    """Its pieces have the columns of the table's `schema`, in that order and with those types."""

    int96_unit = "us"

    def __init__(self, path: Path, part: Part, schema: Any, columns: Sequence[str] | None) -> None:
        super().__init__(path, schema.names if columns is None else columns)
        details = part.details
        if sum(self.sizes) != part.items or path.stat().st_size != details["bytes"]:
            raise Unusable(NOT_AS_LOGGED)
        self._fields = list(schema if columns is None else map(schema.field, columns))
        self.constants = partition_scalars(details["partition"])

    def _choose(self, columns: Sequence[str]) -> list[str]:
        """Delta's names ignore case."""
        chosen = set(map(str.lower, columns))
        return [name for name in self.names if name.lower() in chosen]

    def _complete(self, table: Any, rows: int) -> Any:
        pa = arrow()
        stored = dict(zip(map(str.lower, table.column_names), table.columns, strict=True))

        def column_of(field: Any) -> Any:
            if field.name in self.constants:
                return pa.repeat(self.constants[field.name], rows).cast(field.type)
            if field.name.lower() in stored:
                return stored[field.name.lower()].cast(field.type)
            return pa.nulls(rows, field.type)

        with damage("does not fit the table's schema"):
            return pa.table(list(map(column_of, self._fields)), schema=pa.schema(self._fields))
