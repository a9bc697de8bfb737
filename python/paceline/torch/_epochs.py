"""The epoch loop that resumes, and the state that it keeps in the job."""

import logging
from collections.abc import Callable, Generator, Iterator, Mapping, MutableMapping
from functools import partial
from typing import Any, TypeVar

import torch

import paceline
from paceline import _held
from paceline._conditions import Condition, Conflict
from paceline._errors import InvalidArgument, RolledBack, Unavailable
from paceline._kept import Kept
from paceline.torch._encoding import decode, encode
from paceline.torch._groups import Groups
from paceline.torch._link import keeper_of
from paceline.torch._meeting import Meeting
from paceline.torch._saved_rest import SavedRest
from paceline.torch._schedulers import Scheduler, options_of, set_options
from paceline.torch._schedules import Schedules
from paceline.torch._wrapped import RemoteState

_TABLE = "paceline.epochs.v1"  # Its name has the version of its format.
_log = logging.getLogger("paceline")

Result = TypeVar("Result")


class EpochLoop(Iterator[int]):
    """A generator that raises is over, so this one's yields its timeouts, which are raised here."""

    def __init__(self, epochs: Generator[int | Unavailable, None, None]) -> None:
        self._epochs = epochs
        self.has_timed_out = False

    def __next__(self) -> int:
        result = next(self._epochs)
        self.has_timed_out = isinstance(result, Unavailable)
        if isinstance(result, Unavailable):
            # A new one, since the generator has the other: a cycle would keep a dropped loop alive.
            raise Unavailable(*result.args)
        return result

    def close(self) -> None:
        """As a `break`, for a loop that is kept in a variable."""
        self._epochs.close()


def _patiently(wait: Callable[[], Result]) -> Generator[Unavailable, None, Result]:
    while True:
        try:
            return wait()
        except Unavailable as error:
            yield error


class _Entry:
    """One value of the script's `state`."""

    def __init__(self, state: MutableMapping[str, Any], key: str, groups: Groups) -> None:
        self._state, self._key, self._groups = state, key, groups

    def get(self) -> Any:
        """Of a connected model or an optimizer, only what the job does not keep anyway."""
        value = self._state[self._key]
        if isinstance(value, torch.nn.Module) and keeper_of(value):
            return None
        if isinstance(getattr(value, "state", None), RemoteState):
            return self._groups.with_bases(value, options_of(value))
        return value.state_dict() if hasattr(value, "load_state_dict") else value

    def set(self, value: Any) -> None:
        own = self._state[self._key]
        if isinstance(getattr(own, "state", None), RemoteState):
            set_options(own, self._groups.at_job_rates(own, value))
        elif hasattr(own, "load_state_dict"):
            own.load_state_dict(value)
        else:
            self._state[self._key] = value


class _SchedulerEntry:
    def __init__(self, scheduler: Scheduler, groups: Groups) -> None:
        self._scheduler, self._groups = scheduler, groups

    def get(self) -> Any:
        scheduler = self._scheduler
        if scheduler.can_replay:
            return scheduler.position
        rates = [{"lr": rate} for rate in scheduler.rates]
        return scheduler.own.state_dict(), self._groups.with_bases(scheduler.own.optimizer, rates)

    def set(self, value: Any) -> None:
        if self._scheduler.can_replay:
            self._scheduler.advance_to(value)
        else:
            (state, rates), optimizer = value, self._scheduler.own.optimizer
            self._scheduler.restore(([state], self._groups.at_job_rates(optimizer, rates)))


class _RatesEntry:
    """A replay may not give the rates that several schedulers made, or a fraction of an epoch."""

    def __init__(self, groups: list[dict[str, Any]]) -> None:
        self._groups = groups

    def get(self) -> Any:
        return [float(it["lr"] / (it.get("initial_lr") or 1)) for it in self._groups]

    def set(self, value: Any) -> None:
        for group, own, factor in zip(self._groups, self.get(), value, strict=False):
            if own != factor and group.get("initial_lr"):
                group["lr"] = group["initial_lr"] * factor


_AnyEntry = _Entry | _SchedulerEntry | _RatesEntry


class Epochs:
    """A worker writes the entries that it has changed, and then waits for the others.

    So one rank's decision reaches all. The count of epochs is written last, and each entry keeps
    its value before too, so a crash in between takes the whole state back to the epoch's start.
    The servers refuse either write after a rollback, or once the others have counted the epoch.
    """

    def __init__(
        self,
        worker: paceline.Worker,
        observer: paceline.Observer,
        schedules: Schedules,
        groups: Groups,
        rest: SavedRest,
        name: str,
        state: MutableMapping[str, Any],
        timeout: float | None,
    ) -> None:
        self._worker, self._observer, self._schedules = worker, observer, schedules
        self._name, self._state, self._timeout = name, state, timeout
        self._kept, self._keys, self._rest = Kept(_TABLE), list(state), rest
        self._epoch = 0
        self.meeting = Meeting(worker, observer, self._kept, name, timeout)
        self._is_behind = False  # The others have finished this worker's epoch without it.
        self._since = 0  # Rollbacks up to this version have left the epoch as it was.
        self._declared_at: int | None = None
        self._count_topic, self._state_topic = f"count of {name}", f"state of {name}"
        self._at_start: dict[str, bytes] = {}
        self._rates_key = f"{name}/rates"
        schedules.find()
        self._entries: dict[str, _AnyEntry] = {
            f"{name}/scheduler/{each.key}": _SchedulerEntry(each, groups)
            for each in sorted(schedules.followed, key=lambda each: not each.can_replay)
        }
        has_fractions = any(each.fractions for each in schedules.followed)
        if has_fractions or sum(each.can_replay for each in schedules.followed) > 1:
            self._entries[self._rates_key] = _RatesEntry(schedules.groups)
        self._entries |= {f"{name}/state/{key}": _Entry(state, key, groups) for key in state}

    def run(self, count: int) -> Iterator[int | Unavailable]:
        yield from self._barrier(0)
        try:
            with self._schedules.epochs(self._name, self._require_same_epoch):
                yield from self._remaining(count)
        finally:
            self._worker.leave_barrier()

    def keep_up(self) -> bool:
        """A worker that was left behind gets the job's state, before its script judges by it."""
        finished, _ = self._finished()
        if finished > self._epoch and self._worker.rolled_back_at <= self._since:
            self._is_behind = True
            of_script = {key: it for key, it in self._entries.items() if isinstance(it, _Entry)}
            self._load(finished, self._read_entries(), of_script)
        return self._is_behind

    @property
    def since(self) -> int:
        """A later rollback has undone what the script has done in this epoch."""
        return self._since

    def begin_loop(self) -> None:
        self._declare()
        self.meeting.begin_loop()

    def _remaining(self, count: int) -> Iterator[int | Unavailable]:
        if self._worker.stopped:
            _log.warning("'%s' trains nothing after a stop. See worker.clear_stop()", self._name)
        read = yield from _patiently(partial(self._observer.read, {}, timeout=self._timeout))
        self._since = read.version
        if epoch := (yield from _patiently(partial(self._begin, 0))):
            _log.warning(
                "the job has finished %d of the %d epochs of '%s'", epoch, count, self._name
            )
            yield from self._barrier(epoch)
            last = f"{self._name} {epoch - 1}"
            yield from _patiently(partial(self._rest.restore_after_epoch, last, self._timeout))
        while epoch < count and not self._worker.stopped:
            self._schedules.begin_epoch(epoch)
            self._rest.epoch = f"{self._name} {epoch}"
            yield epoch
            yield from _patiently(partial(_held.end, self._worker))
            yield from _patiently(partial(self._rest.end_epoch, self._timeout))
            yield from _patiently(partial(self._save, epoch))
            yield from self._barrier(epoch + 1)
            epoch = yield from _patiently(partial(self._begin, epoch + 1))

    def _barrier(self, epoch: int) -> Iterator[Unavailable]:
        return _patiently(partial(self.meeting.await_epoch, epoch))

    def _begin(self, earliest: int) -> int:
        """Loads the state of that epoch, or of a later one that the job has come to."""
        topics = [self._count_topic, self._state_topic]
        while True:
            finished, version = self._finished()
            kept = self._read_entries()
            if finished >= earliest or self._worker.stopped:
                break
            condition = Condition(self._since, version, watched=topics, written=topics[:1])
            if self._write({self._name: b"%d" % earliest}, condition):
                break
        if self._worker.rolled_back_at > self._since:
            raise self._rolled_back()
        self._epoch = max(earliest, finished)
        self.meeting.begin_epoch(self._epoch)
        entries = dict(self._entries)
        if finished <= earliest:  # It skips no epoch, so its own rates are right.
            entries.pop(self._rates_key, None)
        self._load(self._epoch, kept, entries)
        self._is_behind = False
        self._at_start = {key: encode(entry.get()) for key, entry in self._entries.items()}
        return self._epoch

    def _load(
        self, epoch: int, kept: Mapping[str, bytes], entries: Mapping[str, _AnyEntry]
    ) -> None:
        for key, entry in entries.items():
            value = self._at_start.get(key) if self._is_behind else None
            if key in kept:
                since, value, before = decode(kept[key])
                value = value if since <= epoch else before
            if value is not None and value != encode(entry.get()):
                entry.set(decode(value))  # Else the script's own object stays.

    def _declare(self) -> None:
        if self._declared_at != (rolled_back_at := self._worker.rolled_back_at):
            self._kept.declare(self._worker)  # A rollback may have removed it.
            self._declared_at = rolled_back_at

    def _finished(self) -> tuple[int, int]:
        """The job's count of epochs, and a version at or after which it was read."""
        self._declare()
        first = self._observer.read({_TABLE: self._kept.keys([self._name])}, timeout=self._timeout)
        kept = self._kept.read(self._observer, [self._name], first[_TABLE], timeout=self._timeout)
        return int(kept.get(self._name, 0)), first.version

    def _read_entries(self) -> dict[str, bytes]:
        return self._kept.read(self._observer, self._entries, timeout=self._timeout)

    def _require_same_epoch(self) -> None:
        """A step can go on after a rollback within its epoch, whose pass is then open again."""
        rolled_back_at = self._worker.rolled_back_at
        if self._finished()[0] != self._epoch:
            raise self._rolled_back()
        self._since = max(self._since, rolled_back_at)

    def _rolled_back(self) -> RolledBack:
        return RolledBack(
            f"the job was rolled back from epoch {self._epoch} of '{self._name}' to epoch "
            f"{self._finished()[0]}. Start the script again, and it goes on from there"
        )

    def _save(self, epoch: int) -> None:
        if self._state.keys() != set(self._keys):
            raise InvalidArgument(
                f"the state of epochs() began with the keys {self._keys}, and now has "
                f"{list(self._state)}: give every key a starting value"
            )
        now = {key: encode(entry.get()) for key, entry in self._entries.items()}
        changed = {}
        for key, value in now.items():
            if value != self._at_start[key]:
                decode(value)  # What cannot be read back must not get into the job.
                changed[key] = encode((epoch + 1, value, self._at_start[key]))
        while changed:
            finished, version = self._finished()
            if finished > epoch:
                self._is_behind = True
                return
            condition = Condition(
                self._since, version, watched=[self._count_topic], written=[self._state_topic]
            )
            if self._write(changed, condition):
                return

    def _write(self, values: Mapping[str, bytes], condition: Condition) -> bool:
        """False if what it was decided by must be read again."""
        conflict = self._kept.write(self._worker, values, condition, self._timeout).conflict
        if conflict == Conflict.ROLLED_BACK:
            raise self._rolled_back()
        return not conflict
