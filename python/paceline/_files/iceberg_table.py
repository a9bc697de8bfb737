"""The snapshots of an Iceberg table, as the `pyiceberg` library reads them."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from paceline._errors import InvalidArgument
from paceline._files.data_file import Pulse
from paceline._files.options import Filters, IcebergTable
from paceline._files.parquet import arrow
from paceline._files.table_files import choose


def load_latest(given: IcebergTable) -> Any:
    """The user's own object stays as it is."""
    from pyiceberg.exceptions import NoSuchTableError

    try:
        return given.catalog.load_table(given.name())
    except NoSuchTableError as error:
        raise InvalidArgument(f"the Iceberg table {'.'.join(given.name())} is gone") from error


def history_of(table: Any) -> list[Any]:
    """The current snapshot and its ancestors, oldest first, back to the first that has expired."""
    by_id = {each.snapshot_id: each for each in table.snapshots()}
    history, snapshot = [], table.current_snapshot()
    while snapshot is not None:
        history.append(snapshot)
        snapshot = by_id.get(snapshot.parent_snapshot_id)
    return history[::-1]


@dataclass(frozen=True)
class Commit:
    """A snapshot's data files. Its own manifests tell all this, so its parent may have expired."""

    operation: str
    files: Any
    before: Any
    added: Any
    removes_rows: bool


class Manifests:
    """They never change, so each is read once while it is in use."""

    def __init__(self, filters: Filters | None) -> None:
        self._filters = filters
        self._entries: dict[str, Any] = {}

    def commit(self, table: Any, snapshot: Any, pulse: Pulse) -> Commit:
        from pyiceberg.manifest import ManifestContent

        pa, own_id = arrow(), snapshot.snapshot_id
        entries: dict[str, Any] = {}
        with _reading(table, snapshot):
            manifests = snapshot.manifests(table.io)
            data = [each for each in manifests if each.content == ManifestContent.DATA]
            for each in data:
                pulse()
                known = self._entries.get(each.manifest_path)
                entries[each.manifest_path] = self._read(table, each) if known is None else known
        self._entries = entries
        own = [each for each in manifests if each.added_snapshot_id == own_id]

        def files_in(some: list[Any], condition: Any) -> Any:
            tables = [entries[each.manifest_path] for each in some if each.manifest_path in entries]
            whole = pa.concat_tables([_entry_schema().empty_table(), *tables])
            return whole.combine_chunks().filter(condition)

        is_live, is_own = pa.compute.field("is_live"), pa.compute.field("snapshot") == own_id
        files, removed = files_in(data, is_live), files_in(own, ~is_live)
        adds_delete_files = any(
            each.content == ManifestContent.DELETES and each.has_added_files() for each in own
        )
        return Commit(
            snapshot.summary.operation.value if snapshot.summary is not None else "",
            files,
            before=pa.concat_tables([files.filter(~is_own), removed]),
            added=files.filter(is_own),
            removes_rows=len(removed) > 0 or adds_delete_files,
        )

    def _read(self, table: Any, manifest: Any) -> Any:
        from pyiceberg.manifest import ManifestEntryStatus

        entries = manifest.fetch_manifest_entry(table.io, discard_deleted=False)
        layout = Partitioning(table, manifest.partition_spec_id)
        rows = [
            {
                "path": each.data_file.file_path,
                "modification_time": each.sequence_number or 0,
                "snapshot": each.snapshot_id,
                "is_live": each.status != ManifestEntryStatus.DELETED,
                "format": each.data_file.file_format.name,
                "rows": each.data_file.record_count,
                "pieces": len(each.data_file.split_offsets or ()),
                "spec": manifest.partition_spec_id,
                "partition": layout.describe(each.data_file.partition),
            }
            for each in entries
        ]
        files = arrow().Table.from_pylist(rows, _entry_schema())
        if not self._filters:
            return files
        columns = layout.columns([each.data_file.partition for each in entries])
        return choose(files, columns, self._filters)


class Partitioning:
    """One of the partition specs that a table has had."""

    def __init__(self, table: Any, spec_id: int) -> None:
        spec = table.specs()[spec_id]
        self._fields = spec.fields
        self._types = [each.field_type for each in spec.partition_type(table.schema()).fields]

    def describe(self, partition: Any) -> str:
        """Its values, as a JSON list of texts. Jobs store these."""
        values = (partition[at] for at in range(len(self._fields)))
        return json.dumps([None if each is None else _text_of(each) for each in values])

    def constants(self, described: str) -> dict[int, Any]:
        """The columns that such a partition's files need not store, by their ids."""
        from pyiceberg.transforms import IdentityTransform

        fields = zip(self._fields, self._types, json.loads(described), strict=True)
        return {
            field.source_id: _value_of(text, kind)
            for field, kind, text in fields
            if isinstance(field.transform, IdentityTransform) and text is not None
        }

    def columns(self, partitions: list[Any]) -> dict[str, Any]:
        from pyiceberg.io.pyarrow import schema_to_pyarrow
        from pyiceberg.transforms import VoidTransform

        return {
            field.name: arrow().array([each[at] for each in partitions], schema_to_pyarrow(kind))
            for at, (field, kind) in enumerate(zip(self._fields, self._types, strict=True))
            if not isinstance(field.transform, VoidTransform)  # It has been dropped.
        }


def rows_by_partition(files: Any) -> dict[str, int]:
    sums = files.group_by("partition").aggregate([("rows", "sum")]).sort_by("partition")
    return {each["partition"]: each["rows_sum"] for each in sums.to_pylist() if each["rows_sum"]}


def files_with_deleted_rows(table: Any, snapshot: Any) -> set[str]:
    from pyiceberg.manifest import ManifestContent

    with _reading(table, snapshot):
        if all(each.content == ManifestContent.DATA for each in snapshot.manifests(table.io)):
            return set()
        tasks = table.scan(snapshot_id=snapshot.snapshot_id).plan_files()
        return {task.file.file_path for task in tasks if task.delete_files}


@contextmanager
def _reading(table: Any, snapshot: Any) -> Iterator[None]:
    try:
        yield
    except InvalidArgument:
        raise
    except (OSError, EOFError, ValueError, NotImplementedError) as error:
        raise InvalidArgument(
            f"snapshot {snapshot.snapshot_id} of the Iceberg table {'.'.join(table.name())} "
            f"cannot be read: {error}"
        ) from error


def _entry_schema() -> Any:
    pa = arrow()
    texts = dict.fromkeys(["path", "format", "partition"], pa.string())
    numbers = dict.fromkeys(["modification_time", "snapshot", "rows", "pieces", "spec"], pa.int64())
    return pa.schema(texts | numbers | {"is_live": pa.bool_()})


def _text_of(value: object) -> str:
    return value.hex() if isinstance(value, bytes) else str(value)


def _value_of(text: str, kind: Any) -> object:
    from pyiceberg import types
    from pyiceberg.conversions import partition_to_py

    if isinstance(kind, types.UnknownType):  # Its column has been dropped.
        return None
    if isinstance(kind, types.BinaryType | types.FixedType | types.UUIDType):
        return bytes.fromhex(text.replace("-", ""))
    return text if isinstance(kind, types.StringType) else partition_to_py(kind, text)
