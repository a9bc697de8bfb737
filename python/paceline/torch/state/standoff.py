"""Two workers that wait for each other, one at a meeting and one at the script's own barrier."""

from collections.abc import Callable
from typing import Any

from paceline import _native
from paceline._errors import InvalidArgument, Unavailable
from paceline.torch.state.records import Records

Barrier = tuple[str, int]  # A name, and the number that a worker has come to.
Wait = Callable[[float | None], None]  # It takes a timeout.
_RECORD = "long wait"
_SECONDS_BETWEEN_LOOKS = 2.0


def wait_at_meeting(records: Records, meeting: Barrier, wait: Wait) -> None:
    """With no timeout. A worker that waits long records where it is at both barriers."""
    worker = records.worker
    if worker._script_barrier is None:
        wait(None)
    elif not _ends_soon(wait):
        _note(records, [worker._session, meeting, worker._script_barrier])
        try:
            wait(None)
        finally:
            _note(records, None)


def wait_at_script_barrier(records: Records, meeting: Barrier, wait: Wait) -> None:
    """With no timeout. `meeting` is the latest that this worker has come to."""
    own = records.worker._script_barrier
    assert own is not None
    while not _ends_soon(wait):
        if (other := records.get(_RECORD)) is None:
            continue
        session, its_meeting, its_barrier = other
        is_mutual = _is_before(meeting, its_meeting) and _is_before(its_barrier, own)
        if is_mutual and records.is_connected(session):
            raise InvalidArgument(
                f"barrier({own[0]!r}, {own[1]}) would never open: another worker waits for this "
                "one at an edit, or at the end of a loop or an epoch. Run every editing(name) and "
                "every loop on every rank, and leave epochs() on all of them, before the barrier"
            )


def _is_before(one: Barrier, other: Barrier) -> bool:
    return one[0] == other[0] and one[1] < other[1]


def _ends_soon(wait: Wait) -> bool:
    try:
        wait(_SECONDS_BETWEEN_LOOKS)
    except Unavailable:
        _native.failures.count -= 1  # That counts the errors which the script has seen.
        return False
    return True


def _note(records: Records, value: Any) -> None:
    """A rollback does not matter to it."""
    records.change([_RECORD], lambda: records.atoms(_RECORD, value), since=records.version())
