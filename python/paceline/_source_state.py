"""Whether a script has moved an iterator of its own, as to put it back at its cursor."""

from typing import Any

from paceline._rewind import may_index
from paceline._spare import is_standard

_PLAIN = int | str | bytes | None


def can_be_moved(source: object) -> bool:
    return not (is_standard(source) or type(source).__module__.startswith("torch.utils.data"))


def plain_state(source: object) -> dict[str, Any]:
    return {name: it for name, it in _attributes(source).items() if isinstance(it, _PLAIN)}


def is_all_plain(source: object) -> bool:
    """Besides data that it indexes. A file or an inner iterator may hold its position."""
    values = _attributes(source).values()
    return bool(plain_state(source)) and all(
        isinstance(it, _PLAIN) or _is_data(it) for it in values
    )


def _is_data(value: object) -> bool:
    return may_index(value) and not isinstance(value, dict)


def _attributes(source: object) -> dict[str, Any]:
    return getattr(source, "__dict__", {})
