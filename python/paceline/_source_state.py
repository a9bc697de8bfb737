"""Whether a script has moved an iterator of its own, as to put it back at its cursor."""

import io
from collections.abc import Iterator
from typing import Any

import numpy as np

from paceline._rewind import may_index
from paceline._spare import is_standard

_PLAIN = int | np.integer | str | bytes | None
_MOST_OFFSETS = 256  # Of a longer list, a draw looks only at the length.


def can_be_moved(source: object) -> bool:
    return not (is_standard(source) or type(source).__module__.startswith("torch.utils.data"))


def plain_state(source: object) -> dict[str, Any]:
    if _is_file(source):
        return {"offset": _offset_in(source)}
    return {name: _state_of(it) for name, it in _attributes(source).items()}


def changes(before: dict[str, Any], after: dict[str, Any]) -> set[str]:
    return {name for name in before | after if before.get(name) != after.get(name)}


def shows_position(source: object, has_changed: bool) -> bool:
    """In its plain state, which its latest draw `has_changed`. An inner iterator may hide one."""
    values = _attributes(source).values()
    return _is_file(source) or (
        has_changed and all(isinstance(it, _PLAIN) or _is_data(it) for it in values)
    )


def _state_of(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.tobytes() if value.size <= _MOST_OFFSETS else value.shape
    if isinstance(value, list | tuple | dict):
        if len(value) > _MOST_OFFSETS:
            return len(value)
        items = value.values() if isinstance(value, dict) else value
        return [it if isinstance(it, _PLAIN) else None for it in items]
    return value if isinstance(value, _PLAIN) else None


def _is_file(source: object) -> bool:
    return isinstance(source, io.IOBase) and not source.closed and source.seekable()


def _offset_in(file: Any) -> int | None:
    try:
        return int(file.tell())
    except OSError:  # A text file does not tell it from its next() until a seek().
        return None


def _is_data(value: object) -> bool:
    if isinstance(value, list | tuple):
        return not any(isinstance(it, Iterator) for it in value[:_MOST_OFFSETS])
    return may_index(value) and not isinstance(value, dict)


def _attributes(source: object) -> dict[str, Any]:
    return getattr(source, "__dict__", {})
