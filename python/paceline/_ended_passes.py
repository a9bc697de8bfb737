"""Tells a worker's second epoch under one name from a late or restarted worker's loop."""

from collections.abc import Callable

from paceline import _native
from paceline._bookmark import Bookmark
from paceline._errors import InvalidArgument, RolledBack
from paceline._pass import Pass


class EndedPasses:
    """Those without a fingerprint, whose end the worker's loops have come to.

    A script may begin again from its top after a rollback, an error or an unfinished loop. So each
    of those makes it forget them all.
    """

    def __init__(self, bookmark: Bookmark) -> None:
        self._bookmark = bookmark
        self._names: set[str] = set()
        self._known_upsets = self._upsets()
        self._is_in_loop = False
        self._last: dict[int, Pass] = {}  # Of all that have ended, by the rollback before them.

    def begin_loop(self, shared: Pass) -> None:
        if self._is_in_loop or self._known_upsets != self._upsets():
            self.forget()
        if shared.fingerprint is None and shared.name in self._names:
            raise InvalidArgument(
                f"this worker has been through pass '{shared.name}' already, so another loop would "
                "train nothing. Each epoch, and each day's data, needs a name of its own, as in "
                f"Pass(f'{shared.name} {{epoch}}', ...). To skip the same data if it is finished, "
                "give the pass a fingerprint"
            )
        self._is_in_loop = True

    def end_loop(self, shared: Pass) -> None:
        self._is_in_loop = False
        self._last[self._upsets()[0]] = shared
        if shared.fingerprint is None and shared.items:
            self._names.add(shared.name)

    def require_none_undone(self, saved_of: Callable[[str], int]) -> None:
        """At the worker's end. It raises once."""
        rollback, last, self._last = self._bookmark.position().rollback, self._last, {}
        for since, shared in () if self._bookmark.ends.knows_of(rollback) else last.items():
            if since < rollback and saved_of(shared.name) < shared.items:
                raise RolledBack(
                    f"a rollback has undone items of pass '{shared.name}', which this worker had "
                    "been through, so the model lacks them. Start the script again to train them, "
                    "or catch this error to do without. The worker is closed"
                )

    def forget(self) -> None:
        self._names, self._known_upsets = set(), self._upsets()

    def _upsets(self) -> tuple[int, int]:
        return self._bookmark.position().rollback, _native.failures.count
