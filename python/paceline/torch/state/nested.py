"""Containers within a value of the state of epochs(), which the script may know by other names."""

from collections.abc import Callable, Iterator
from typing import Any

_Path = tuple[Any, ...]


def _within(value: Any, path: _Path = (), above: _Path = ()) -> Iterator[tuple[_Path, Any]]:
    """Inner ones come first."""
    if isinstance(value, dict | list):
        for key, each in value.items() if isinstance(value, dict) else enumerate(value):
            if isinstance(each, dict | list | set) and id(each) not in above:
                yield from _within(each, (*path, key), (*above, id(each)))
                yield (*path, key), each


def _at(value: Any, path: _Path) -> Any:
    for key in path:
        if isinstance(value, list) and isinstance(key, int) and 0 <= key < len(value):
            value = value[key]
        else:
            value = value.get(key) if isinstance(value, dict) else None
    return value


class Nested:
    """Those that `given` has as epochs() begins."""

    def __init__(self, given: Any) -> None:
        self._containers = list(_within(given))

    def __bool__(self) -> bool:
        return bool(self._containers)

    def replaced_in(self, value: Any) -> list[str]:
        """The places at which the script has put something else."""
        return [repr(path) for path, it in self._containers if _at(value, path) is not it]

    def put_into(self, new: Any, replaced: list[str], fill: Callable[[Any, Any], bool]) -> None:
        """Each takes the values and the place of its copy in `new`."""
        skipped = set(replaced)
        for path, own in self._containers:
            if repr(path) not in skipped and fill(own, _at(new, path)):
                _at(new, path[:-1])[path[-1]] = own
