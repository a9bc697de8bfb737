"""Parquet files, whose pieces are row groups."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from paceline._errors import Error
from paceline._files.data_file import DataFile, NotWhole, Unusable, digest, number
from paceline._files.options import FilePass

_HEAD_ROWS = 256


def _pyarrow() -> Any:
    try:
        import pyarrow.parquet  # type: ignore[import-untyped]
    except ImportError as error:
        raise Error("Parquet files need pyarrow: pip install 'paceline[parquet]'") from error
    return pyarrow


@contextmanager
def _damage_as(kind: type[Unusable], what: str) -> Iterator[None]:
    damage = OSError, ValueError, _pyarrow().ArrowException
    try:
        yield
    except damage as error:
        if isinstance(error, MemoryError) or getattr(error, "errno", None):
            raise
        words = "".join(each if each.isprintable() else " " for each in str(error))
        raise kind(f"{what}: {words.strip()}") from error


def read_records(path: Path, fields: Sequence[str]) -> list[dict[str, Any]]:
    """Of those fields that the file has. A map is a list of pairs."""
    with _pyarrow().parquet.ParquetFile(path) as file:
        records: list[dict[str, Any]] = file.read(list(fields), use_threads=False).to_pylist()
    return records


class Parquet(DataFile):
    is_table = True

    def __init__(self, path: Path, size: int, options: FilePass) -> None:
        super().__init__(path, size, options)
        with _damage_as(NotWhole, "is not a whole Parquet file"):
            footer = _pyarrow().parquet.read_metadata(path)
            schema = footer.schema.to_arrow_schema()
        with path.open("rb") as file:
            file.seek(max(size - 8 - footer.serialized_size, 0))
            self.layout = digest(b"%d %s" % (size, file.read(footer.serialized_size)))
        self.sizes = [footer.row_group(group).num_rows for group in range(footer.num_row_groups)]
        self.types = {each.name: each.type for each in schema if each.name in self._chosen()}
        self._names = "" if len(self.types) == len(self._chosen()) else ", ".join(schema.names)
        self._constants: dict[str, Any] = {}
        self._partition: list[tuple[str, str | None]] = []

    def complete(self, partition: dict[str, str | None], types: dict[str, Any]) -> None:
        """Adds the columns that its folders' names give, and nulls for those of other files."""
        absent = [name for name in self._chosen() if name not in self.types | partition]
        if unknown := [name for name in absent if name not in types or not self.types]:
            raise Unusable(f"has no column {unknown[0]!r}, only {self._names}")
        self._partition = sorted(partition.items())
        values = partition | dict.fromkeys(absent)
        self._constants = {name: (value, types[name]) for name, value in values.items()}

    def read(self, piece: int) -> Any:
        pa, columns = _pyarrow(), self._options.columns
        stored = None if columns is None else list(self.types)
        with (
            _damage_as(Unusable, f"is damaged in row group {piece}"),
            pa.parquet.ParquetFile(self.path, page_checksum_verification=True) as file,
        ):
            table = file.read_row_group(piece, stored, use_threads=False)
        added = {
            name: pa.repeat(pa.scalar(value).cast(kind), self.sizes[piece])
            if value is not None
            else pa.nulls(self.sizes[piece], kind)
            for name, (value, kind) in self._constants.items()
            if name not in table.column_names
        }
        fields = [*table.schema, *(pa.field(name, array.type) for name, array in added.items())]
        schema = pa.schema(map(_roomy, fields), table.schema.metadata)
        arrays = [*table.columns, *added.values()]
        table = pa.table(list(map(_cast, arrays, schema.types)), schema=schema)
        return table if columns is None else table.select(columns)

    def head(self, rows: int) -> int:
        pa, count = _pyarrow(), min(rows, _HEAD_ROWS)
        values: list[Any] = []
        with (
            suppress(Exception),  # Not every value has a form in Python.
            pa.parquet.ParquetFile(self.path, buffer_size=1 << 16, pre_buffer=False) as file,
        ):
            for batch in file.iter_batches(count, use_threads=False):
                values += zip(*map(_values, batch.columns), strict=True)
                if len(values) >= count:
                    return number(digest(repr((self._partition, values[:count])).encode()))
        return 0

    def _chosen(self) -> Sequence[str]:
        return self._options.columns or ()

    @staticmethod
    def pick(examples: Any, order: Any) -> Any:
        pa = _pyarrow()

        def take(column: Any) -> Any:
            with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
                return column.take(order)
            rows = (column.slice(row, 1).chunks for row in order.tolist())
            return pa.chunked_array([chunk for row in rows for chunk in row], column.type)

        return pa.table(list(map(take, examples.columns)), schema=examples.schema)

    @staticmethod
    def join(slices: Sequence[Any]) -> Any | None:
        pa = _pyarrow()
        if len(slices) == 1:
            return slices[0].combine_chunks()
        with suppress(pa.ArrowException):
            return pa.concat_tables(slices, promote_options="permissive").combine_chunks()
        with suppress(pa.ArrowException):
            return pa.concat_tables(_alike(slices), promote_options="permissive").combine_chunks()
        return None


def type_of_partition(values: set[str | None]) -> Any:
    """As pyarrow infers it."""
    pa = _pyarrow()
    with suppress(pa.ArrowInvalid):
        return pa.array(values, pa.string()).cast(pa.int32()).type
    return pa.string()


def _values(column: Any) -> Any:
    """Python's times have no nanoseconds, and what pyarrow gives instead depends on pandas."""
    pa = _pyarrow()
    is_time = pa.types.is_temporal(column.type) and column.type.bit_width == 64
    return (column.view(pa.int64()) if is_time else column).to_pylist()


def _cast(column: Any, kind: Any) -> Any:
    return column if column.type == kind else column.cast(kind)


def _roomy(field: Any) -> Any:
    """With types whose rows can be reordered, and joined with those of other files.

    pandas gives each file's categories the narrowest index, and pyarrow cannot reorder views.
    """
    pa, kind = _pyarrow(), field.type
    if pa.types.is_dictionary(kind) and kind.index_type.bit_width < 32:
        return field.with_type(pa.dictionary(pa.int32(), kind.value_type, kind.ordered))
    if pa.types.is_struct(kind):
        return field.with_type(pa.struct(map(_roomy, kind)))
    if pa.types.is_list(kind):
        return field.with_type(pa.list_(_roomy(kind.value_field)))
    if pa.types.is_large_list(kind):
        return field.with_type(pa.large_list(_roomy(kind.value_field)))
    views = {"string_view": pa.large_string(), "binary_view": pa.large_binary()}
    return field.with_type(views.get(str(kind), kind))


def _alike(tables: Sequence[Any]) -> Iterator[Any]:
    """Each column as the first file that has it types it, which is how pyarrow reads a folder.

    Raises ArrowInvalid if that would change a value.
    """
    pa = _pyarrow()
    types: dict[str, Any] = {}
    for table in tables:
        columns = {}
        for name, column in zip(table.column_names, table.columns, strict=True):
            plain = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
            kind = plain if pa.types.is_null(plain) else types.setdefault(name, plain)
            values = _cast(column, plain)
            columns[name] = _cast(values, kind)
            is_same = kind == plain or _cast(columns[name], plain).equals(values)
            if not is_same:
                raise pa.ArrowInvalid(f"column {name!r} does not fit {kind}")
        yield pa.table(columns)
