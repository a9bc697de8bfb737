"""What the state of epochs() holds for an object that another launch or rank has made."""

from collections import OrderedDict
from collections.abc import Mapping
from typing import Any, NoReturn

from paceline._errors import InvalidArgument


class _Missing(InvalidArgument, AttributeError):
    """So hasattr() still answers."""


class StandIn(dict[str, Any]):
    """The object's state_dict(). A rank that never uses the object needs no more."""

    def __init__(self, key: str, saved: Mapping[str, Any]) -> None:
        super().__init__(saved)
        self._key, self._attributes = key, getattr(saved, "__dict__", None)

    def __getattr__(self, _: str) -> NoReturn:
        self()

    def __call__(self, *_: Any, **__: Any) -> NoReturn:
        raise _Missing(
            f"{self._key!r} in the state of epochs() is an object that this process has not made, "
            "and the job has only its state_dict(). Make the object above epochs(), and put it in "
            "the state there. It then gets what the job has saved"
        )

    def __reduce__(self) -> Any:
        """A module's state_dict() has its layers' versions as an attribute."""
        return OrderedDict, (), self._attributes or None, None, iter(self.items())
