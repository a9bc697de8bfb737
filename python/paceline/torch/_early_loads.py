"""Stops a rank that has used another's load or edit before making the same itself."""

from collections.abc import Collection, Iterable, Mapping
from typing import Any, NamedTuple

from torch import Tensor

import paceline
from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument
from paceline.torch._changes import checksum, checksum_of_state
from paceline.torch._edit_log import Edit, EditLog
from paceline.torch._intercept import unintercepted
from paceline.torch._mirror import Mirror
from paceline.torch._stand_in import StandIn
from paceline.torch._transfer import to_host


class Visit(NamedTuple):
    """A worker's latest load at one line."""

    version: int = 0  # Later than every read before it.
    loads: int = 0  # There, since its last step.


class EarlyLoads:
    """Under DDP a rank has its own weights until it loads others. Here it gets the first rank's.

    That is meant if only one rank loads, so nothing can be said when the weights are used. It shows
    when this worker comes to the line at which the other has loaded them.
    """

    def __init__(self, mirror: Mirror, worker: paceline.Worker, log: EditLog) -> None:
        self._mirror, self._worker = mirror, worker
        self._past = log.ids  # From before its latest loop.
        self._visits: dict[str, Visit] = {}
        self.stepped_at = 0  # The version that its last step read.
        # Another's load, and the parameters that it gave this model before its own.
        self._held: list[tuple[Edit, set[int]]] = []

    def begin_loop(self, log: EditLog) -> None:
        self._past = log.ids
        self.go_on(log.version)

    def go_on(self, version: int) -> None:
        """To a loop or a step."""
        self.stepped_at, self._mirror.used_at, self._held = version, -1, []
        self._visits = {line: Visit(it.version) for line, it in self._visits.items()}

    def next_version(self) -> int:
        """No read has had it yet, and every later write has a higher one."""
        condition = Condition(self._mirror.observer.read({}).version)
        return assign_if(self._worker, [], condition).version

    def count_at(self, line: str) -> int:
        return self._visits.get(line, Visit()).loads

    def watch(self, timeout: float | None = None) -> None:
        """The model has been given a version that the script may never use."""
        writes = self._of_others(EditLog.read(self._mirror.observer, timeout))
        if any(self._mirror.used_at < it.version <= self._mirror.version for it in writes):
            self._mirror.watch_for_use()

    def before_load(
        self, line: str, epoch: str | None, used_at: int, state: Mapping[str, Any]
    ) -> None:
        log = EditLog.read(self._mirror.observer)
        loads = (it for it in self._of_others(log) if it.is_load)
        here = [it for it in loads if (it.line, it.epoch) == (line, epoch)]
        last = self._visits.get(line, Visit())
        ahead = [it for it in here if it.stepped_at >= last.version or it.count > last.loads > 0]
        for it in ahead:
            if it.version <= used_at:
                raise _refusal(it, "used the weights")
        # A copy of the parameters may have been made with no call that could be caught.
        if self._held and checksum_of_state(state) not in {it.checksum for it in here}:
            given = _checksums(state.values())
            for it, held in self._held:
                if held <= given:
                    raise _refusal(it, "copied the weights that it now loads")
        shown = [it for it in log.whole if it.is_load and it.version <= self._mirror.version]
        if shown and shown[-1] in ahead:
            parameters = self._mirror.parameters
            if held := _checksums(parameters.as_read(parameters.moving)):
                self._held.append((shown[-1], held))
        self._visits[line] = Visit(self.next_version(), last.loads + 1)

    def before_repeat(self, log: EditLog, ids: Collection[int], used_at: int) -> None:
        """For an edit that those have made already."""
        for it in self._of_others(log):
            if it.id in ids and it.version <= used_at:
                raise _refusal(it, "used the weights")

    def _of_others(self, log: EditLog) -> list[Edit]:
        """The writes that this worker has yet to overwrite with a load."""
        writes: list[Edit] = []
        for it in log.whole:
            if it.worker == self._worker.name:
                writes = [] if it.is_load else writes
            elif it.version and not (it.is_warm_start or it.id in self._past):
                writes.append(it)
        return writes


def _checksums(values: Iterable[Any]) -> set[int]:
    tensors = (it for it in values if isinstance(it, Tensor) and not isinstance(it, StandIn))
    with unintercepted():
        floats = [it for it in tensors if it.is_floating_point() and not it.is_meta]
        return {checksum([it]) for it in to_host(floats)}


def _refusal(write: Edit, what: str) -> InvalidArgument:
    kind = "load" if write.is_load else "edit"
    return InvalidArgument(
        f"this worker {what} after worker '{write.worker}' had overwritten them at {write.line}, "
        f"and before its own {kind} there. Ranks share one model, so what it has scored, copied or "
        "saved since is not what was trained, and the job may now hold the other's values. To "
        "validate other weights, load them and put the first back inside one `with "
        f"optimizer.paused():`. Before any other {kind}, wait for all ranks, as with "
        "torch.distributed.barrier(). If ranks are meant to write in turn, do so in `with "
        "optimizer.editing(repeatable=True):`"
    )
