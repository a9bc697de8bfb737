"""Which workers are connected to a job."""

from functools import cached_property

import paceline
from paceline._conditions import Condition, Conflict, assign_if


class Roll:
    def __init__(self, worker: paceline.Worker, observer: paceline.Observer) -> None:
        self._worker, self._observer = worker, observer

    def has(self, name: str) -> bool:
        condition = Condition(self._observer.read({}).version, absent=[name])
        is_live = assign_if(self._worker, [], condition).conflict == Conflict.OCCUPIED
        return is_live or name in self.names

    def has_begun_step(self, name: str) -> bool:
        """Since it last connected."""
        return self._clocks.get(name, -1) >= 0

    @property
    def names(self) -> set[str]:
        return set(self._clocks)

    @cached_property
    def _clocks(self) -> dict[str, int]:
        """As of the first call. Only the status lists parked workers."""
        records = paceline.status(self._worker.job)["workers"]
        return {it["name"]: it["clock"] for it in records if it["state"] in ("live", "parked")}
