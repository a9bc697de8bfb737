"""A worker's seats at the adapter's barriers. meetings.proto explains their terms."""

import json

from paceline import _convert, _native
from paceline._errors import Unavailable
from paceline._worker import Worker

PREFIX = "paceline."


def take(worker: Worker, barrier: str, number: int, **terms: object) -> None:
    """It does not wait, and any thread may call it."""
    _call(worker, {"barrier": barrier, "number": number, **terms}, None)


def wait(
    worker: Worker, barrier: str, number: int, seconds: float | None, **terms: object
) -> str | None:
    """Gives None once the seat is open, or after so long what it still waits for."""
    try:
        _call(worker, {"barrier": barrier, "number": number, "waits": True, **terms}, seconds)
    except Unavailable as error:
        _native.failures.count -= 1  # That counts the errors which the script has seen.
        return str(error)
    return None


def leave(worker: Worker, barrier: str) -> None:
    _native.call("worker_leave_seat", worker._handle.pointer, barrier.encode())


def _call(worker: Worker, seat: dict[str, object], timeout: float | None) -> None:
    text = json.dumps(seat).encode()
    _native.call("worker_take_seat", worker._handle.pointer, text, _convert.seconds(timeout))
