"""The refusal of a `break`, at which nothing can be raised."""

import atexit
import ctypes
import os

from paceline._errors import InvalidArgument

# By job, so that a script which connects again and goes on is not blamed for its first try.
_due_at_exit: dict[str, str] = {}
os.register_at_fork(after_in_child=_due_at_exit.clear)


class Refusal:
    """It is raised at the script's next call that matters, or else as its process ends."""

    def __init__(self, job: str) -> None:
        self._job = job
        self._message: str | None = None

    def refuse_exit(self, message: str | None) -> None:
        """While the script may still go on. None withdraws any refusal."""
        self._message = None
        if message is None:
            _due_at_exit.pop(self._job, None)
        else:
            _due_at_exit[self._job] = message

    def refuse_all(self, message: str | None) -> None:
        self.refuse_exit(message)
        self._message = message

    def withdraw(self) -> None:
        self.refuse_exit(None)

    def raise_if_any(self) -> None:
        if (message := self._message) is not None:
            self.withdraw()
            raise InvalidArgument(message)


@atexit.register
def _raise_at_exit() -> None:
    if _due_at_exit:
        # Python prints this error but ignores it, and os._exit() would skip the closing of the
        # script's files. So the C library ends the process with status 1, once Python is done.
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)
        raise InvalidArgument(". Also, ".join(_due_at_exit.values()))
