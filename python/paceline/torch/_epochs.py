"""The epoch loop that resumes, and the state that it keeps in the job."""

import logging
from collections.abc import Iterator, MutableMapping
from typing import Any

import torch

import paceline
from paceline._errors import InvalidArgument, RolledBack
from paceline._kept import Kept
from paceline.torch._encoding import decode, encode
from paceline.torch._link import keeper_of
from paceline.torch._schedulers import Scheduler, options_of, set_options
from paceline.torch._schedules import Schedules
from paceline.torch._wrapped import RemoteState

_TABLE = "paceline.epochs.v1"  # Its name has the version of its format.
_log = logging.getLogger("paceline")


class _Entry:
    """One value of the script's `state`."""

    def __init__(self, state: MutableMapping[str, Any], key: str) -> None:
        self._state, self._key = state, key

    def get(self) -> Any:
        """Of a connected model or an optimizer, only what the job does not keep anyway."""
        value = self._state[self._key]
        if isinstance(value, torch.nn.Module) and keeper_of(value):
            return None
        if isinstance(getattr(value, "state", None), RemoteState):
            return options_of(value)
        return value.state_dict() if hasattr(value, "load_state_dict") else value

    def set(self, value: Any) -> None:
        own = self._state[self._key]
        if isinstance(getattr(own, "state", None), RemoteState):
            set_options(own, value)
        elif hasattr(own, "load_state_dict"):
            own.load_state_dict(value)
        else:
            self._state[self._key] = value


class _SchedulerEntry:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler

    def get(self) -> Any:
        scheduler = self._scheduler
        if scheduler.can_replay:
            return scheduler.position
        return scheduler.own.state_dict(), [{"lr": rate} for rate in scheduler.rates]

    def set(self, value: Any) -> None:
        if self._scheduler.can_replay:
            self._scheduler.advance_to(value)
        else:
            self._scheduler.restore(value)


class Epochs:
    """A worker writes the entries that it has changed, and then waits for the others.

    So one rank's decision reaches all. The count of epochs is written last, and each entry keeps
    its value before too, so a crash in between takes the whole state back to the epoch's start.
    """

    def __init__(
        self,
        worker: paceline.Worker,
        observer: paceline.Observer,
        schedules: Schedules,
        name: str,
        state: MutableMapping[str, Any],
        timeout: float | None,
    ) -> None:
        self._worker, self._observer, self._schedules = worker, observer, schedules
        self._name, self._state, self._timeout = name, state, timeout
        self._kept, self._keys = Kept(_TABLE), list(state)
        self._epoch = 0
        self._at_start: dict[str, bytes] = {}
        schedules.find()
        self._entries: dict[str, _Entry | _SchedulerEntry] = {
            f"{name}/scheduler/{each.key}": _SchedulerEntry(each)
            for each in sorted(schedules.followed, key=lambda each: not each.can_replay)
        }
        self._entries |= {f"{name}/state/{key}": _Entry(state, key) for key in state}

    def run(self, count: int) -> Iterator[int]:
        self._worker.barrier(self._name, 0, self._timeout)
        try:
            with self._schedules.epochs(self._name, self._require_same_epoch):
                yield from self._remaining(count)
        finally:
            self._worker.leave_barrier()

    def _remaining(self, count: int) -> Iterator[int]:
        if self._worker.stopped:
            _log.warning("'%s' trains nothing after a stop. See worker.clear_stop()", self._name)
        self._kept.declare(self._worker)
        if epoch := self._begin(0):
            _log.warning(
                "the job has finished %d of the %d epochs of '%s'", epoch, count, self._name
            )
            self._worker.barrier(self._name, epoch, self._timeout)
        while epoch < count and not self._worker.stopped:
            yield epoch
            self._save(epoch)
            self._worker.barrier(self._name, epoch + 1, self._timeout)
            epoch = self._begin(epoch + 1)

    def _begin(self, earliest: int) -> int:
        """Loads the state of that epoch, or of a later one that the job has come to."""
        kept = self._kept.read(self._observer, [self._name, *self._entries], timeout=self._timeout)
        finished = int(kept.get(self._name, 0))
        epoch = self._epoch = max(earliest, finished)
        if finished < earliest and not self._worker.stopped:
            self._kept.write(self._worker, {self._name: b"%d" % epoch}, self._timeout)
        for key, entry in self._entries.items():
            if key in kept:
                since, value, before = decode(kept[key])
                value = value if since <= epoch else before
                if value != encode(entry.get()):  # Else the script's own object stays.
                    entry.set(decode(value))
        self._at_start = {key: encode(entry.get()) for key, entry in self._entries.items()}
        return epoch

    def _require_same_epoch(self) -> None:
        """To go on after a rollback to an earlier one would count those between as finished."""
        self._kept.declare(self._worker)
        kept = self._kept.read(self._observer, [self._name], timeout=self._timeout)
        if (finished := int(kept.get(self._name, 0))) < self._epoch:
            raise RolledBack(
                f"the job was rolled back from epoch {self._epoch} of '{self._name}' to epoch "
                f"{finished}. Start the script again, and it goes on from there"
            )

    def _save(self, epoch: int) -> None:
        if self._state.keys() != set(self._keys):
            raise InvalidArgument(
                f"the state of epochs() began with the keys {self._keys}, and now has "
                f"{list(self._state)}: give every key a starting value"
            )
        self._kept.declare(self._worker)  # A rollback may have removed it.
        now = {key: encode(entry.get()) for key, entry in self._entries.items()}
        changed = {}
        for key, value in now.items():
            if value != self._at_start[key]:
                decode(value)  # What cannot be read back must not get into the job.
                changed[key] = encode((epoch + 1, value, self._at_start[key]))
        if changed:
            self._kept.write(self._worker, changed, self._timeout)
