"""An error for what a script has done where nothing can be raised, as by a `break`."""

import atexit
import ctypes
import os
import sys

from paceline._errors import InvalidArgument

_unheard: dict["LateRefusal", int] = {}  # With the process of each.


class LateRefusal:
    """It is raised once. A process that ends without having heard it fails."""

    def __init__(self) -> None:
        self.text: str | None = None

    def keep(self, text: str | None, will_close: bool) -> None:
        """`will_close` says that the script ends in close() or in an error."""
        self.drop()
        self.text = text
        if text is not None and not will_close:
            _unheard[self] = os.getpid()

    def drop(self) -> None:
        self.text = None
        _unheard.pop(self, None)

    def deliver(self) -> None:
        if (text := self.text) is not None:
            self.drop()
            raise InvalidArgument(text)


@atexit.register
def _fail_at_exit() -> None:
    """Python ignores what this raises. So the C library sets the status, after all of Python's."""
    texts = [it.text for it, process in _unheard.items() if process == os.getpid()]
    if texts and not hasattr(sys, "last_value"):  # Otherwise an error has ended the script.
        print("paceline.InvalidArgument:", texts[0], file=sys.stderr)
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)
