"""The containers and arrays in the state of epochs(), which a script may know by other names."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch

Path = tuple[Any, ...]
Places = list[tuple[str, Path]]  # Where each was as epochs() began, and where it is now.


class Nested:
    """Those that `values` has as epochs() begins. They are filled in place, wherever they are."""

    def __init__(self, values: Mapping[str, Any]) -> None:
        found = [it for key, value in values.items() for it in _within(value, (key,))]
        self._names = {id(it): repr(path) for path, it in found}
        self._by_name = {self._names[id(it)]: it for _, it in found}

    def places_in(self, key: str, value: Any) -> Places:
        """One that the script has replaced has none, and keeps what it held."""
        found = _within(value, (key,))
        return [(self._names[id(it)], path) for path, it in found if id(it) in self._names]

    def put_into(self, new: dict[str, Any], places: Places) -> None:
        """Each takes the values and the place of its copy in `new`."""
        for name, (*above, last) in places:
            holder: Any = new
            for key in above:
                holder = holder[key]
            if _fill(own := self._by_name.get(name), holder[last]):
                holder[last] = own


def _within(value: Any, path: Path, above: Path = ()) -> Iterator[tuple[Path, Any]]:
    """Inner ones come first."""
    if isinstance(value, dict | list | set | torch.Tensor | np.ndarray) and id(value) not in above:
        if isinstance(value, dict | list):
            for key, each in value.items() if isinstance(value, dict) else enumerate(value):
                yield from _within(each, (*path, key), (*above, id(value)))
        yield path, value


def _fill(own: Any, new: Any) -> bool:
    """False if they are of different kinds."""
    if own is new:
        return True
    if isinstance(own, dict | set) and type(own) is type(new):
        own.clear()
        own.update(new)
    elif isinstance(own, list) and isinstance(new, list):
        own[:] = new
    elif isinstance(own, torch.Tensor | np.ndarray) and _kind_of(own) == _kind_of(new):
        with torch.inference_mode():
            own[...] = new
    else:
        return False
    return True


def _kind_of(array: Any) -> tuple[Any, Any]:
    return getattr(array, "dtype", None), getattr(array, "shape", None)
