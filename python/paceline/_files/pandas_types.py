"""The note in a table's schema from which to_pandas() takes each column's type."""

import json
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

_NULLABLE = re.compile(r"U?Int\d+|u?int\d+\[pyarrow\]")


def keep_nullable(joined: Any, slices: Sequence[Any]) -> Any:
    """Integers that are nullable in one slice are so in the joined table, at its width.

    That has the first slice's note at most, and pandas makes floats of other integers with nulls.
    """
    metadata = joined.schema.metadata or {}
    if all((each.schema.metadata or {}) == metadata for each in slices):
        return joined
    with suppress(AttributeError, LookupError, TypeError, ValueError):  # Of a malformed note.
        if types := _nullable_types(joined, slices):
            note = _with_types(joined.schema, types)
            return joined.replace_schema_metadata(metadata | {b"pandas": json.dumps(note)})
    return joined


def _nullable_types(joined: Any, slices: Sequence[Any]) -> dict[str, str]:
    """By column. The earliest slice decides between pandas' own integers and pyarrow's."""
    types: dict[str, str] = {}
    for each in slices:
        for column in (each.schema.pandas_metadata or {}).get("columns", ()):
            name, noted = column["field_name"], column["numpy_type"]
            if name in each.column_names and _NULLABLE.fullmatch(noted):
                types.setdefault(name, _widened(noted, str(joined.field(name).type)))
    return types


def _widened(noted: str, kind: str) -> str:
    if not re.fullmatch(r"u?int\d+", kind):
        return "object"  # It leaves the choice to pyarrow.
    if noted.endswith("[pyarrow]"):
        return f"{kind}[pyarrow]"
    return kind.replace("u", "U").replace("int", "Int")


def _with_types(schema: Any, types: dict[str, str]) -> Any:
    note = schema.pandas_metadata or {"index_columns": [], "columns": []}
    columns = {each["field_name"]: each for each in note["columns"]}
    for name, kind in types.items():
        new = {"name": name, "field_name": name, "pandas_type": "object", "metadata": None}
        columns[name] = columns.get(name, new) | {"numpy_type": kind}
    return note | {"columns": list(columns.values())}
