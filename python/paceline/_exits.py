"""Keeps a process from ending well if a rollback has undone the batches of an unclosed worker."""

import ctypes
import logging
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from paceline import _convert, _native
from paceline._bookmark import Bookmark
from paceline._errors import InvalidArgument, Replaced, RolledBack, Unavailable

EXIT_SECONDS = 10


def await_rollback(worker: _native.Handle, bookmark: Bookmark, timeout: float | None) -> None:
    bookmark.position()
    if bookmark.ends.is_any_undone():  # So it seems while any rollback is under way.
        with suppress(InvalidArgument, Replaced):
            _native.Handle("worker_tables", worker.pointer, _convert.seconds(timeout))


def check_when_let_go(
    worker: object, connection: _native.Handle, bookmark: Bookmark
) -> "weakref.finalize[..., object]":
    check = weakref.finalize(worker, _check, connection, bookmark)
    check.atexit = False  # One that is still there is checked as it leaves.
    return check


@contextmanager
def failing_the_exit() -> Iterator[None]:
    """For where no script could catch the error."""
    try:
        yield
    except RolledBack as error:
        note = "a worker was not closed, and the process will exit with 1, since %s"
        logging.getLogger("paceline").error(note, error)
        # Python ignores its exit handlers' errors, and os._exit() would lose what files buffer.
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)


def _check(connection: _native.Handle, bookmark: Bookmark) -> None:
    if not connection.inherited:
        bookmark.ends.move(bookmark.ends.add(), bookmark.adapters_end)
        with suppress(Unavailable):
            await_rollback(connection, bookmark, EXIT_SECONDS)
        with failing_the_exit():
            bookmark.ends.require_none_undone(bookmark.position().rollback)
