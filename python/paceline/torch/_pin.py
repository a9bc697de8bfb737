"""Keeps a snapshot for as long as it is being read."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

import paceline
from paceline._packed import Keys, Packed

# The servers keep a copy of each row that changes under a snapshot.
_IDLE_SECONDS = 10.0


class Pin:
    """One version of a job. Unless it is `kept`, it lets go when nobody has read it for a while."""

    def __init__(self, observer: paceline.Observer, kept: bool, timeout: float | None) -> None:
        self._observer, self._snapshot = observer, observer._snapshot_of_worker(timeout)
        self.averaged = False  # Whether reads give moving averages.
        self.is_in_call = False  # However long that takes, it is not idle.
        self._lock = threading.RLock()  # A signal's handler may read, too.
        self._released = threading.Event()
        self._last_use = time.monotonic()
        if not kept:
            threading.Thread(target=self._release_when_idle, daemon=True).start()

    def use(self) -> bool:
        """False once it has let go."""
        with self._lock:
            self._last_use = time.monotonic()
            return not self._released.is_set()

    def read(self, queries: Packed, *, timeout: float | None = None) -> paceline.Read:
        with self._reading():
            return self._snapshot.read(queries, averaged=self.averaged, timeout=timeout)

    def keys(self, table: str) -> Keys:
        with self._reading():
            return self._snapshot.keys(table).view(np.int64)

    def renew(self) -> bool:
        """After SnapshotLost. False if the job has another version by now."""
        with self._lock:
            fresh = self._observer._snapshot_of_worker(None)
            is_same = fresh.version == self._snapshot.version and not self._released.is_set()
            if is_same:
                self._snapshot, fresh = fresh, self._snapshot
            fresh.close()
            return is_same

    def release(self, if_idle_for: float = 0) -> None:
        with self._lock:
            is_idle = not self.is_in_call and time.monotonic() - self._last_use >= if_idle_for
            if is_idle or not if_idle_for:
                self._released.set()
                self._snapshot.close()

    @contextmanager
    def _reading(self) -> Iterator[None]:
        with self._lock:
            try:
                yield
            finally:
                self._last_use = time.monotonic()

    def _release_when_idle(self) -> None:
        while not self._released.wait(_IDLE_SECONDS / 2):
            self.release(if_idle_for=_IDLE_SECONDS)
