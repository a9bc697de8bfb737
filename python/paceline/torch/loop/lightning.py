"""What a loop must know of Lightning's trainer, and what that must know of a loop's end."""

import copy
import math
from functools import partial
from typing import Any

from paceline._errors import InvalidArgument
from paceline.torch.loop.distributed import require_sharded
from paceline.torch.loop.lightning_checkpoints import Checkpoints
from paceline.torch.loop.lightning_plateaus import Plateaus
from paceline.torch.loop.loops import Loops
from paceline.torch.loop.rig import Rig
from paceline.torch.loop.source import Plan, pass_in


class StrategySlot:
    """Lightning's own wrapper derives from the optimizer's class, and is given a `_strategy`.

    That is how the optimizer learns of the trainer. Reading the attribute finds the wrapper's own.
    """

    def __set__(self, wrapper: Any, strategy: Any) -> None:
        vars(wrapper)["_strategy"] = strategy
        if strategy is not None:
            wrapper.optimizer._meet_lightning(strategy)


class Trainer:
    def __init__(self, strategy: Any, loops: Loops, rig: Rig) -> None:
        self._strategy, self._loops, self._workers = strategy, loops, rig.workers
        strategy.training_step = self._training_step
        self._plateaus = Plateaus(strategy)
        self._checkpoints = Checkpoints(strategy, rig)
        self._added, self._longer = 0, None  # Batches that come again, and the epoch's length then.

    def fit(self, plan: Plan) -> Plan:
        """Checks a loop that is about to begin, and tells it where Lightning will leave it."""
        if (trainer := self._training()) is None:
            return plan
        require_sharded(plan.batches, self._workers)
        if trainer.max_steps >= 0 and pass_in(plan.batches) is not None:
            raise InvalidArgument(
                "the Trainer's max_steps counts only this process's steps, and a pass is shared "
                "with other workers and restarts. Give max_epochs, and a shorter Pass to end sooner"
            )
        wanted = trainer.accumulate_grad_batches
        if trainer.lightning_module.automatic_optimization and plan.accumulate != wanted:
            raise InvalidArgument(
                f"the Trainer has accumulate_grad_batches={wanted}, so write "
                f"steps(..., accumulate={wanted}), or change both"
            )
        self._keep_groups(trainer.fit_loop.epoch_loop)
        self._plateaus.restore_metrics(trainer)
        self._restore_length(trainer)
        self._checkpoints.begin_loop(pass_in(plan.batches))
        progress = trainer.fit_loop.epoch_loop.batch_progress
        progress.state_dict = partial(self._saved_progress, progress)
        done = progress.current.completed  # It may have resumed, even amid a group.
        rest = trainer.num_training_batches - done
        limit = rest if 0 < rest < math.inf else None
        is_amid_epoch = rest > 0 and not progress.is_last_batch  # Or a hook has a loop of its own.
        missed = done % plan.accumulate if is_amid_epoch else 0
        return plan._replace(limit=limit, missed=missed, counts_by_loop=True, recount=self._recount)

    def _training(self) -> Any:
        """Lightning's trainer, if it is training."""
        try:
            trainer = self._strategy.lightning_module.trainer
        except ReferenceError:  # It is gone.
            return None
        return trainer if trainer.training else None

    def _keep_groups(self, epoch: Any) -> None:
        """They go by a batch's place in the data, which a short group's repeats must not shift.

        With `dataloader_iter`, zero_grad() would also come a batch late, and drop a group's first.
        """
        closures = epoch.automatic_optimization
        make = partial(type(closures)._make_zero_grad_fn, closures)
        closures._make_zero_grad_fn = lambda _, optimizer: make(self._place(epoch) - 1, optimizer)
        epoch._accumulated_batches_reached = lambda: (
            self._place(epoch) % epoch.trainer.accumulate_grad_batches == 0
        )

    def _place(self, epoch: Any) -> int:
        """Of the batch in hand, from 1. At an epoch's first, `_added` may still be the last's."""
        ready: int = epoch.batch_progress.current.ready
        return ready - self._added if ready > 1 else ready

    def _recount(self, has_pushed: bool) -> None:
        """Lightning leaves the loop by its own count, so batches that come again are added."""
        trainer, loop = self._training(), self._loops.latest
        if trainer is None or loop is None:
            return
        epoch, fetcher = trainer.fit_loop.epoch_loop, trainer.fit_loop._data_fetcher
        if loop.source.name is not None:
            self._checkpoints.stopped.note_step()
            if has_pushed and epoch._num_ready_batches_reached():  # The pass will have no end.
                self._checkpoints.stopped.note_limit()
                self._checkpoints.count(loop.handed_out)
                self._checkpoints.note_in_job()
            return
        if len(fetcher.combined_loader.flattened) > 1:  # The others would not go back.
            if has_pushed:
                self._checkpoints.count(loop.source.batches_used())
            return
        is_last_step = trainer.global_step + 1 == trainer.max_steps
        is_end = has_pushed and (is_last_step or fetcher.done or epoch._num_ready_batches_reached())
        if is_end:
            loop.source.await_steps()
        again, owed = loop.handed_out - loop.source.batches_used(), self._checkpoints.owed
        if has_pushed or again > 0:
            self._checkpoints.count(loop.source.batches_used())
        if (is_end or owed) and not self._checkpoints.owed:
            self._checkpoints.note_in_job()
        if again > 0:
            loop.handed_out -= again
            _lengthen_epoch(trainer, again)
            self._added, self._longer = self._added + again, trainer.num_training_batches
            fetcher.fetched -= again
            fetcher.done = epoch.batch_progress.is_last_batch = False
            _step_count(trainer).increment_by(-math.ceil(again / loop.source.per_step))
        elif has_pushed and self._added and epoch._num_ready_batches_reached():
            # No index has come twice, and validation and checkpoints see the usual end.
            epoch.batch_progress.increment_by(-self._added, epoch.batch_progress.is_last_batch)
            self._restore_length(trainer)

    def _saved_progress(self, progress: Any) -> Any:
        """A resumed epoch has its usual length, so a checkpoint counts each batch once."""
        once = type(progress)(copy.copy(progress.total), copy.copy(progress.current))
        once.increment_by(self._checkpoints.owed - self._added, progress.is_last_batch)
        return once.state_dict()

    def _restore_length(self, trainer: Any) -> None:
        if trainer.num_training_batches == self._longer:  # Or Lightning has set it anew.
            _lengthen_epoch(trainer, -self._added)
        self._added, self._longer = 0, None

    def _training_step(self, *arguments: Any, **options: Any) -> Any:
        """If StopIteration leaves one that takes `dataloader_iter`, the epoch ends at once.

        It validates, and steps its schedulers, only after a last batch. So it gets an empty one.
        """
        strategy, loops = self._strategy, self._loops
        try:
            return strategy.__class__.training_step(strategy, *arguments, **options)
        except StopIteration:
            if loops.latest is None or loops.is_open:
                raise
        module = strategy.lightning_module
        if module.automatic_optimization:
            _correct_global_step(module.trainer, self._place(module.trainer.fit_loop.epoch_loop))
        module.trainer.fit_loop.epoch_loop.batch_progress.is_last_batch = True
        loops.latest.schedule.expect_call_for_rest()
        return None


def _lengthen_epoch(trainer: Any, batches: int) -> None:
    if trainer.val_check_batch == trainer.num_training_batches:
        trainer.val_check_batch += batches
    trainer.fit_loop.max_batches += batches


def _step_count(trainer: Any) -> Any:
    """Of which its global_step is the total."""
    epoch = trainer.fit_loop.epoch_loop
    if trainer.lightning_module.automatic_optimization:
        return epoch.automatic_optimization.optim_progress.optimizer.step
    return epoch.manual_optimization.optim_step_progress


def _correct_global_step(trainer: Any, place: int) -> None:
    """The empty batch in hand is no step, and a short group before it was one."""
    epoch = trainer.fit_loop.epoch_loop
    had_short_group = (place - 1) % trainer.accumulate_grad_batches > 0
    counts_empty_batch = not epoch._should_accumulate()
    _step_count(trainer).increment_by(int(had_short_group) - int(counts_empty_batch))
