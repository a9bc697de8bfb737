"""What the package raises."""

import threading
import weakref


class _Interruptions(threading.local):
    # This thread's latest error after which a loop goes on. It is gone once it has been handled.
    latest: "weakref.ref[Exception] | None" = None


interruptions = _Interruptions()


class Error(Exception):
    """The base of all of Paceline's errors."""

    __module__ = "paceline"


class _Interruption(Error):
    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        interruptions.latest = weakref.ref(self)


class InvalidArgument(Error, ValueError):
    """Bad input. Nothing of the call was applied."""

    __module__ = "paceline"


class Unavailable(_Interruption):
    """A wait reached its timeout. The message says what it waits for; it can be called again."""

    __module__ = "paceline"


class StepDropped(Error):
    """The worker was declared dead before a step was saved. Nothing of that step was applied."""

    __module__ = "paceline"


class PushRefused(_Interruption):
    """A full shard refused a push. It was dropped with the steps after it; the worker can go on."""

    __module__ = "paceline"


class Replaced(Error):
    """Another worker connected under this one's name."""

    __module__ = "paceline"


class Stopped(Error):
    """A worker has stopped the job, so begin() has no step to give.

    Loops just end, but an epoch of paceline.torch that a stop has cut short raises this too.
    """

    __module__ = "paceline"


class RolledBack(Error):
    """The job was rolled back, and a loop cannot go back with it, so another must begin."""

    __module__ = "paceline"


class SnapshotLost(Error):
    """The servers no longer have a snapshot's version. A new snapshot can be taken."""

    __module__ = "paceline"
