"""One version of a job, for as long as a model stands at it."""

import copy
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

import paceline

Result = TypeVar("Result")


class Pin:
    """A snapshot that holds this worker's own steps. The servers keep it until it is let go."""

    def __init__(
        self,
        observer: paceline.Observer,
        timeout: float | None = None,
        averaged: bool = False,
        on_refusal: Callable[[], None] = lambda: None,
        read_timeout: Callable[[], float | None] = lambda: None,
    ) -> None:
        """`on_refusal` may raise a better error for a read that the job refuses."""
        self._observer, self._timeout, self._averaged = observer, timeout, averaged
        self._on_refusal, self._read_timeout = on_refusal, read_timeout
        self._snapshot = observer._snapshot_of_worker(timeout)
        self.version = self._snapshot.version

    def with_average(self, averaged: bool) -> "Pin":
        """The same version, in which reads give moving averages or not."""
        other = copy.copy(self)
        other._averaged = averaged
        return other

    def read(self, queries: Any, /, *, timeout: float | None = None) -> paceline.Read:
        timeout = self._read_timeout() if timeout is None else timeout
        return self._use(lambda it: it.read(queries, averaged=self._averaged, timeout=timeout))

    def keys(self, table: str) -> NDArray[np.uint64]:
        return self._use(lambda it: it.keys(table, timeout=self._read_timeout()))

    def _use(self, action: Callable[[paceline.Snapshot], Result]) -> Result:
        try:
            try:
                return action(self._snapshot)
            except paceline.SnapshotLost as error:
                self._renew(error)
                return action(self._snapshot)
        except paceline.InvalidArgument:
            self._on_refusal()
            raise

    def _renew(self, error: paceline.SnapshotLost) -> None:
        fresh = self._observer._snapshot_of_worker(self._timeout)
        if fresh.version != self.version:
            raise paceline.SnapshotLost(
                f"the model stands at version {self.version}, which the servers no longer have. "
                "Call refresh() on its optimizer or scorer to move to the newest"
            ) from error
        self._snapshot = fresh
