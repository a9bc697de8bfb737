"""Lightning goes on from its checkpoint's place in the data, so the job must have all before it."""

from functools import partial
from typing import Any

import paceline
from paceline import _unsaved
from paceline.torch.loop.rig import Rig

_BATCHES = "paceline_batches_v1"
_STOP = "paceline_stop_v1"


class Checkpoints:
    """Counts the batches that no finished pass stands for, in each checkpoint and in the job."""

    def __init__(self, strategy: Any, rig: Rig) -> None:
        self._rig, self.worker, self._resume = rig, rig.worker, rig.course.resume
        strategy.optimizer_state = partial(self._save, strategy.optimizer_state)
        strategy.load_optimizer_state_dict = partial(self._load, strategy.load_optimizer_state_dict)
        self._strategy, self.stopped = strategy, self._resume.stopped
        self._loaded: dict[str, Any] | None = None
        self._loop = 0
        self._pushed: list[int] = []  # Less the batches that are known to come again.
        self._furthest: list[int] = []  # Where a resumable loader stands.
        self._noted: list[int] = []
        _unsaved.watch(self)

    @property
    def owed(self) -> int:
        """The batches of this loop that have yet to come again."""
        return self._furthest[1] - self._pushed[1] if self._pushed[:1] == [self._loop] else 0

    def begin_loop(self, shared: Any) -> None:
        can_finish = shared is not None and not isinstance(shared, paceline.FilePass)
        self.stopped.begin_loop(shared.name if can_finish else None)
        self._loop = next(self._resume.loop_numbers)

    def count(self, batches: int) -> None:
        self._pushed = [self._loop, batches]
        self._furthest = max(self._furthest, self._pushed)
        self._noted = []

    def note_in_job(self) -> None:
        """It waits for the latest step."""
        mirror = self._rig.mirror
        if self._pushed != self._noted and mirror.ticket is not None:
            mirror.ticket._settle(mirror.timeout)
            if mirror.ticket._fate() != "dropped":
                with self._rig.course.for_open_step():
                    self._resume.note_batches(self._pushed)
                    self._noted = self._pushed

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        """So a checkpoint of the job fits one that Lightning saves right after it."""
        with self._rig.mirror.within(timeout):
            self.note_in_job()

    def _save(self, save: Any, optimizer: Any) -> dict[str, Any]:
        self.note_in_job()
        batches = self._resume.saved_batches(self._furthest) if self._furthest else self._loaded
        stop = self._resume.saved_stop(self._is_stopping())
        return {**save(optimizer), _BATCHES: batches, _STOP: stop}

    def _load(self, load: Any, checkpoint: dict[str, Any]) -> None:
        load(checkpoint)
        self._resume.require_passes()
        saved = checkpoint["optimizer_states"][0].get(_BATCHES)
        if saved and self._resume.require_batches(saved):
            self._loaded = saved
        self._resume.load_stop(checkpoint["optimizer_states"][0].get(_STOP))
        fit = self._strategy.lightning_module.trainer.fit_loop
        fit.run = partial(self._run_resumed, fit)

    def _run_resumed(self, fit: Any) -> None:
        """It may have no epoch left, and so begin no loop."""
        del fit.run
        fit.run()
        if not self._is_stopping():
            self.stopped.require_none_before(None)

    def _is_stopping(self) -> bool:
        return self.worker.stopped or bool(self._strategy.lightning_module.trainer.should_stop)
