import hashlib
import json
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from pathlib import Path
from typing import Any, Protocol, runtime_checkable
from urllib.parse import unquote

from paceline import _convert
from paceline._errors import InvalidArgument
from paceline._files.s3 import SCHEME
from paceline._pass import check_seed

Place = str | os.PathLike[str]
Filters = Sequence[tuple[str, str, Any]]

_FORMAT = 1


@dataclass(frozen=True)
class FilePass:
    """One pass over the examples of files, shared out among all workers that give the same name.

    `files` is a file, a folder, a glob pattern or a list of them, on a disk or at s3://. Each
    example is saved exactly once, though workers lag, die and restart. Under one name, a later loop
    trains only new files.

    A batch has at most `batch` examples: a pyarrow.Table with `columns` for Parquet, or a list of
    lines for text, without each file's first if that is a `header`. A seed as `shuffle` mixes the
    files, their row groups, and the rows of each. When all is trained, the loop ends once no new
    file has come for `wait` seconds. With `drop_last`, what is left after the whole batches is
    skipped. A file that cannot be trained is named, and the others go on.

    A file is known by its bytes, so it must appear whole and never change. Other bytes at a known
    path are set aside, unless `reuse_paths` says that they are new data.
    """

    __module__ = "paceline"

    name: str
    files: Place | Iterable[Place]
    batch: int
    _: KW_ONLY
    columns: Sequence[str] | None = None
    header: bool = False
    shuffle: int | None = None
    wait: float = 0
    drop_last: bool = False
    reuse_paths: bool = False

    def __post_init__(self) -> None:
        _convert.text("a pass's name", self.name)
        if not isinstance(self.files, str | os.PathLike | Sequence):
            object.__setattr__(self, "files", tuple(self.files))  # Each listing goes over them.
        self.places()
        check_seed(self.shuffle)
        if _convert.count("batch", self.batch, bits=32) == 0:
            raise InvalidArgument("a pass needs a batch of 1 example or more")
        if not _convert.real("wait", self.wait) >= 0:
            raise InvalidArgument(f"wait must be 0 or more seconds, not {self.wait}")
        if isinstance(self.columns, str):
            raise InvalidArgument(f"columns takes a list of names, such as [{self.columns!r}]")

    def fingerprint(self) -> str:
        """Of the options that decide which example an item is."""
        return f"files {_FORMAT} {self.shuffle} {bool(self.header)}"

    def places(self) -> list[str]:
        given = [self.files] if isinstance(self.files, str | os.PathLike) else self.files
        return list(map(_checked, given))


def _checked(place: Place) -> str:
    is_url = isinstance(place, str) and place.startswith(SCHEME)
    return str(place) if is_url else _convert.local_path(place)


class DeltaTable(Protocol):
    """The `deltalake` library's."""

    @property
    def table_uri(self) -> str: ...

    def version(self) -> int: ...


@runtime_checkable
class IcebergTable(Protocol):
    """The `pyiceberg` library's."""

    catalog: Any

    def name(self) -> tuple[str, ...]: ...

    def current_snapshot(self) -> Any: ...


@dataclass(frozen=True, init=False)
class TablePass(FilePass):
    """One pass over the rows of a table: its latest version, and then each that adds rows.

    `table` is a Delta table's folder, a deltalake.DeltaTable, or a table of a pyiceberg catalog.
    `filters`, such as [("day", "=", 7)], choose partitions. The rest is as for FilePass. A
    compaction is passed over, and any other commit that removes or rewrites files is named and not
    trained.
    """

    __module__ = "paceline"

    filters: Filters | None = None
    iceberg: IcebergTable | None = None

    def __init__(
        self,
        name: str,
        table: Place | DeltaTable | IcebergTable,
        batch: int,
        *,
        columns: Sequence[str] | None = None,
        filters: Filters | None = None,
        shuffle: int | None = None,
        wait: float = 0,
        drop_last: bool = False,
    ) -> None:
        if isinstance(table, IcebergTable):
            object.__setattr__(self, "iceberg", table)
            table = _name_of(table)
        elif not isinstance(table, str | os.PathLike):
            table = _folder_of(table)
        elif any(Path(table).glob("metadata/*.metadata.json")):
            raise InvalidArgument(
                f"{table} is an Iceberg table, whose latest snapshot only its catalog knows. Give "
                "the pass pyiceberg's catalog.load_table(...): pip install 'paceline[iceberg]'"
            )
        table = _convert.local_path(table)
        if isinstance(filters, str):
            raise InvalidArgument("filters takes a list such as [('day', '=', 7)], and no SQL")
        super().__init__(
            name, table, batch, columns=columns, shuffle=shuffle, wait=wait, drop_last=drop_last
        )
        object.__setattr__(self, "filters", filters)

    def fingerprint(self) -> str:
        plain = super().fingerprint() + ("" if self.iceberg is None else " iceberg")
        if not self.filters:
            return plain
        text = json.dumps(self.filters, default=_in_any_process)
        return f"{plain} {hashlib.sha256(text.encode()).hexdigest()}"


@dataclass(frozen=True, init=False)
class KafkaPass(FilePass):
    """One pass over the committed records of a Kafka topic, from the oldest that it has.

    `servers` is "HOST:PORT,...", and `config` has any more of librdkafka's settings, such as
    credentials. The job keeps the offsets, so they are saved and rolled back with the steps.

    A batch is a pyarrow.Table of at most `batch` records, with the columns key, value, timestamp,
    partition and offset. When all is trained, the loop ends once no record has come for `wait`
    seconds. Records that expire untrained are named.
    """

    __module__ = "paceline"

    topic: str = ""
    servers: str = ""
    config: Mapping[str, Any] = field(default_factory=dict, repr=False, hash=False)

    def __init__(
        self,
        name: str,
        topic: str,
        batch: int,
        *,
        servers: str,
        config: Mapping[str, Any] | None = None,
        wait: float = 0,
    ) -> None:
        if not isinstance(topic, str) or not re.fullmatch(r"[A-Za-z0-9._-]{1,249}", topic):
            raise InvalidArgument(f"topic must be the name of one Kafka topic, not {topic!r}")
        if not isinstance(servers, str) or not servers:
            raise InvalidArgument(f"servers must be text such as 'a:9092,b:9092', not {servers!r}")
        super().__init__(name, topic, batch, wait=wait)
        object.__setattr__(self, "topic", topic)
        object.__setattr__(self, "servers", servers)
        object.__setattr__(self, "config", dict(config or {}))

    def fingerprint(self) -> str:
        return f"kafka {_FORMAT}"


def _name_of(table: IcebergTable) -> str:
    from pyiceberg.table import StaticTable

    if isinstance(table, StaticTable):
        raise InvalidArgument(
            "a StaticTable cannot show later commits: give the pass catalog.load_table(...)"
        )
    return ".".join(table.name())


def _folder_of(table: DeltaTable) -> str:
    if not hasattr(table, "table_uri"):
        raise InvalidArgument(
            f"a table is a folder, a DeltaTable or a pyiceberg Table, not {table!r}"
        )
    uri = table.table_uri
    folder = _convert.local_path(
        unquote(uri[len("file://") :]) if uri.startswith("file://") else uri
    )
    from deltalake import DeltaTable as Latest

    if table.version() < (latest := Latest(folder).version()):
        raise InvalidArgument(
            f"this DeltaTable is at version {table.version()} of {latest}, and a pass always "
            f"trains the latest. If that is what you want, give it the folder {folder!r}"
        )
    return folder


def _in_any_process(value: object) -> object:
    """A set's order differs from one to the next."""
    return sorted(map(str, value)) if isinstance(value, set | frozenset) else str(value)
