"""A Parquet file of an Iceberg table, whose columns are known by their ids and not their names."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from paceline._files.data_file import PartData, Unusable, describe
from paceline._files.iceberg_table import Partitioning
from paceline._files.parquet import Parquet, arrow, as_damage, open_parquet
from paceline._files.source import Part


class IcebergFile(PartData):
    """The library reads only whole files, so this reads a row group, and has it projected."""

    pick = staticmethod(Parquet.pick)
    join = staticmethod(Parquet.join)

    def __init__(self, table: Any, part: Part, columns: Sequence[str] | None) -> None:
        self._table, self._path, self._columns = table, part.path, columns
        self._wanted = table.schema() if columns is None else table.schema().select(*columns)
        details = part.details
        self._constants = Partitioning(table, details["spec"]).constants(details["partition"])
        # Both are kept only while it is read, since a worker opens many files.
        self._footer: Any = None
        self._projection: _Projection | None = None
        with self._open("is not a whole Parquet file") as file:
            groups = map(file.metadata.row_group, range(file.num_row_groups))
            self.sizes = [group.num_rows for group in groups]
        self.release()
        if sum(self.sizes) != part.items:
            raise Unusable("is not the file that the table's manifest describes")

    def read(self, piece: int) -> Any:
        with self._open(f"is damaged in row group {piece}") as file:
            if self._projection is None:
                self._projection = _Projection(self._table, file.schema_arrow, self._wanted)
            stored = file.read_row_group(piece, self._projection.names, use_threads=False)
            rows = self._projection.apply(stored, self._constants)
        return rows if self._columns is None else rows.select(self._columns)

    def release(self) -> None:
        self._footer = self._projection = None

    @contextmanager
    def _open(self, damage: str) -> Iterator[Any]:
        try:
            source = self._table.io.new_input(self._path).open()
        except FileNotFoundError as error:
            raise Unusable(describe(error)) from error
        except OSError as error:
            raise Unusable(f"cannot be read: {error}") from error
        with as_damage(damage), source, open_parquet(source, self._footer) as file:
            self._footer = file.metadata
            yield file


class _Projection:
    """From the columns that a file stores to those that the table has now."""

    def __init__(self, table: Any, stored: Any, wanted: Any) -> None:
        from pyiceberg.io.pyarrow import pyarrow_to_schema

        self._wanted, self._has_no_nanoseconds = wanted, table.format_version <= 2
        self._stored = pyarrow_to_schema(
            stored, table.name_mapping(), self._has_no_nanoseconds, table.format_version
        )
        ids = {field.field_id for field in wanted.fields}
        names = [field.name for field in self._stored.fields if field.field_id in ids]
        self.names = names or stored.names[:1]  # With no column, the count of rows would be lost.

    def apply(self, rows: Any, constants: dict[int, Any]) -> Any:
        from pyiceberg.exceptions import ResolveError
        from pyiceberg.io.pyarrow import ArrowAccessor, ArrowProjectionVisitor
        from pyiceberg.schema import visit_with_partner

        visitor = ArrowProjectionVisitor(
            self._stored,
            self._has_no_nanoseconds,
            projected_missing_fields=constants,
            allow_timestamp_tz_mismatch=True,
        )
        try:
            arrays = [
                visit_with_partner(self._wanted, batch, visitor, ArrowAccessor(self._stored))
                for batch in rows.to_batches()
            ]
        except ResolveError as error:
            raise Unusable(f"does not fit the table's schema: {error}") from error
        return arrow().Table.from_batches(map(arrow().RecordBatch.from_struct_array, arrays))
