"""Stops a rank that has used another's load or edit before making the same itself."""

from collections.abc import Collection, Iterable, Mapping
from functools import cache, partial
from itertools import dropwhile
from typing import Any, NamedTuple

from torch import Tensor, nn
from torch.utils.weak import WeakIdKeyDictionary

import paceline
from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument
from paceline.torch._changes import checksum, checksum_of_state
from paceline.torch._edit_log import Edit, EditLog
from paceline.torch._intercept import unintercepted
from paceline.torch._lazy import at_first_use
from paceline.torch._mirror import Mirror
from paceline.torch._stand_in import StandIn
from paceline.torch._transfer import to_host


class Visit(NamedTuple):
    """A worker's latest load at one site."""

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
        self._visits: dict[int, Visit] = {}
        self._lines: dict[str, int] = {}  # The version of its latest load at each.
        self.stepped_at = 0  # The version that its last step read.
        # Another's load, and the parameters that it gave this model before its own.
        self._held: list[tuple[Edit, set[int]]] = []
        self._shown = -1  # The version of the latest write of another's that the model has.
        self._before_state = -1, -1  # The mirror's version and used_at, as a state_dict() began.
        # For a state_dict()'s values that are no use yet: their parameter's id, and their version.
        self._unread: Any = WeakIdKeyDictionary()
        for module in mirror.model.modules():
            mirror.add_hook(module.register_state_dict_pre_hook, self._before_state_dict)
            mirror.add_hook(module.register_state_dict_post_hook, self._after_state_dict)

    def note_warm_starts(self, log: EditLog) -> None:
        """Of a job with no step, as the optimizer is made."""
        self._shown = max((it.version for it in log.whole if it.is_load and it.version), default=-1)

    def begin_loop(self, log: EditLog) -> None:
        self._past = log.ids
        self.go_on(log.version)

    def go_on(self, version: int) -> None:
        """To a loop or a step."""
        self.stepped_at, self._mirror.used_at, self._held = version, -1, []
        self._shown = -1
        self._visits = {site: Visit(it.version) for site, it in self._visits.items()}

    def next_version(self) -> int:
        """No read has had it yet, and every later write has a higher one."""
        condition = Condition(self._mirror.observer.read({}).version)
        return assign_if(self._worker, [], condition).version

    def count_at(self, site: int) -> int:
        return self._visits.get(site, Visit()).loads

    def watch(self, timeout: float | None = None) -> None:
        """The model has been given a version that the script may never use."""
        writes = self._of_others(EditLog.read(self._mirror.observer, timeout))
        versions = (it.version for it in writes if it.version <= self._mirror.version)
        self._shown = max(versions, default=-1)
        if self._mirror.used_at < self._shown:
            self._mirror.watch_for_use()

    def _before_state_dict(self, module: nn.Module, prefix: str, _: object) -> None:
        if not prefix or module is self._mirror.model:
            self._before_state = self._mirror.version, self._mirror.used_at

    def _after_state_dict(self, module: nn.Module, state: Any, prefix: str, _: object) -> None:
        """A script may want only its names and shapes."""
        mirror, (version, before) = self._mirror, self._before_state
        if prefix and module is not mirror.model:
            return None
        note_use = partial(self._note_use, max(mirror.used_at, mirror.version))
        mirror.used_at = before
        if mirror.version != version and mirror.ticket is not None and mirror.step is None:
            self.watch(mirror.timeout)
        if before >= self._shown:
            return note_use()
        if mirror.step is None:
            mirror.watch_for_use()
        own = set(map(id, module.buffers()))
        keys = (it for it in state if it.startswith(prefix) and not it.endswith("_extra_state"))
        values = [it for it in map(state.get, keys) if type(it) is Tensor and id(it) not in own]
        for key, weight in module.named_parameters(prefix[:-1]):
            if type(state.get(key)) is Tensor:
                self._unread[state[key]] = id(weight), mirror.version
        return at_first_use(values, note_use)

    def _note_use(self, version: int) -> None:
        self._mirror.used_at = max(self._mirror.used_at, version)

    def before_load(
        self,
        line: str,
        site: int,
        epoch: str | None,
        used_at: int,
        module: nn.Module,
        state: Mapping[str, Any],
    ) -> None:
        """A helper's line may be reached from several sites, and one site by several paths."""
        log, loaded = EditLog.read(self._mirror.observer), cache(lambda: checksum_of_state(state))
        here = [it for it in log.whole if self._is_of_other(it) and it.is_load]
        here = [it for it in here if (it.line, it.epoch) == (line, epoch)]
        last, at_line = self._visits.get(site, Visit()), self._lines.get(line, 0)

        def is_ahead(other: Edit) -> bool:
            if other.site == site:
                return other.stepped_at >= last.version or other.count > last.loads > 0
            return other.stepped_at >= at_line and other.checksum == loaded()

        ahead = [it for it in self._of_others(log) if it in here and is_ahead(it)]
        # The same values for a part that is not trained, such as a target network, do no harm.
        trained = self._mirror.trained_tables()
        ahead = [it for it in ahead if trained & it.footprints.keys() or it.checksum != loaded()]
        unwritten = cache(lambda: self._unwritten_by(self._of_others(log)))
        for key, weight in module.named_parameters() if ahead else ():
            unread = self._unread.get(state[key]) if isinstance(state.get(key), Tensor) else None
            # Loading another's write elsewhere uses it.
            if unread and unread[0] != id(weight) and unread[0] not in unwritten():
                used_at = max(used_at, unread[1])
        since = list(dropwhile(lambda it: it not in ahead, self._of_others(log)))
        seen = [it for it in since if it in ahead or it.version <= used_at]
        is_copy = cache(lambda: self._is_copy_of_other_part(module, state, seen))
        for it in ahead:
            if it.version <= used_at and not is_copy():
                raise _refusal(it, "used the weights")
        # A copy of the parameters may have been made with no call that could be caught.
        others = {it.checksum for it in here if it.site == site}
        if self._held and others and loaded() not in others:
            given = _checksums(state.values())
            for it, held in self._held:
                if held <= given and not is_copy():
                    raise _refusal(it, "copied the weights that it now loads")
        shown = [it for it in log.whole if it.is_load and it.version <= self._mirror.version]
        if shown and shown[-1] in ahead:
            parameters = self._mirror.parameters
            if held := _checksums(parameters.as_read(parameters.moving)):
                self._held.append((shown[-1], held))
        self._lines[line] = self.next_version()
        self._visits[site] = Visit(self._lines[line], last.loads + 1)

    def before_repeat(self, log: EditLog, ids: Collection[int], used_at: int) -> None:
        """For an edit that those have made already."""
        for it in self._of_others(log):
            if it.id in ids and it.version <= used_at:
                raise _refusal(it, "used the weights")

    def _unwritten_by(self, others: list[Edit]) -> set[int]:
        """The ids of the parameters that those writes have not changed."""
        changed = {table for it in others for table in it.footprints}
        return {id(it) for table, it, _ in self._mirror.values_at_hand() if table not in changed}

    def _is_copy_of_other_part(
        self, module: nn.Module, state: Mapping[str, Any], others: list[Edit]
    ) -> bool:
        """As for a target network: of a trained part, which those writes have not changed."""
        targets = {key: id(it) for key, it in module.named_parameters() if key in state}
        given, loaded = _checksums(state[key] for key in targets), set(targets.values())
        changed = {table for it in others for table in it.footprints}
        sources = {
            table: values
            for table, weight, values in self._mirror.values_at_hand()
            if table not in changed and id(weight) not in loaded
        }
        trained = map(sources.get, self._mirror.trained_tables())
        return given <= _checksums(sources.values()) and not given.isdisjoint(_checksums(trained))

    def _of_others(self, log: EditLog) -> list[Edit]:
        """The writes that this worker has yet to overwrite with a load."""
        writes: list[Edit] = []
        for it in log.whole:
            if it.worker == self._worker.name:
                writes = [] if it.is_load else writes
            elif self._is_of_other(it):
                writes.append(it)
        return writes

    def _is_of_other(self, write: Edit) -> bool:
        is_recent = bool(write.version) and not (write.is_warm_start or write.id in self._past)
        return is_recent and write.worker != self._worker.name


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
