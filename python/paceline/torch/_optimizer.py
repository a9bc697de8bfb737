"""The optimizer that sends a model's gradients to the servers."""

import time
import weakref
from collections.abc import (
    Callable,
    Generator,
    Iterable,
    Iterator,
    Mapping,
    MutableMapping,
    Sequence,
)
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

import paceline
from paceline import _convert, _held
from paceline._conditions import found_trained
from paceline._errors import Error, InvalidArgument, Unavailable
from paceline._loader_feed import sampler_role
from paceline._packed import Packed
from paceline._step import EmptyTicket
from paceline._table import Queries
from paceline._worker import Reduce
from paceline.torch import _preemption
from paceline.torch._batches import Batches, Looper
from paceline.torch._clipping import ClipWatch
from paceline.torch._declare import Declarer
from paceline.torch._distributed import require_sharded
from paceline.torch._edits import Edits
from paceline.torch._epochs import EpochLoop, Epochs
from paceline.torch._expiry import Expiry
from paceline.torch._gradients import Gradients, pack
from paceline.torch._groups import Groups
from paceline.torch._intercept import uncompiled
from paceline.torch._leftover import Leftover
from paceline.torch._link import keeper_of
from paceline.torch._mirror import Mirror
from paceline.torch._placeholder import Placeholder
from paceline.torch._row_gradients import Part
from paceline.torch._saved_rest import SavedRest
from paceline.torch._scaler import FleetOverflowed, Scaler, unscaled_after_error
from paceline.torch._schedules import Schedules
from paceline.torch._skipped import Skipped
from paceline.torch._start import Start, rank_of, require_same_model
from paceline.torch._tally import Tally
from paceline.torch._trainable import require_trainable
from paceline.torch._transfer import arrays_on_host
from paceline.torch._translate import has_state
from paceline.torch._wrapped import (
    RemoteState,
    guard_state,
    require_unstepped,
    step_within_hooks,
    take_clock,
    take_over,
)

_SECONDS_TO_DIE = 15.0  # A killed worker counts as live for the job's idle_timeout, by default 10.
_SECONDS_BETWEEN_LOOKS = 0.05

_latest: "weakref.WeakKeyDictionary[paceline.Worker, weakref.ref[Optimizer]]" = (
    weakref.WeakKeyDictionary()
)


class Optimizer(torch.optim.Optimizer):
    """Stands in for one or several torch.optim optimizers, whose formulas the servers then run.

    The job keeps the model's state_dict() under its names, or under those in `names`, and starts
    from the values of rank 0. `rank` is by default torch.distributed's or $RANK. With none, the
    first worker's count. A job that has another model is refused if `strict`.
    `reduction` says whether the loss is a mean or a sum over the batch. `age_aware` and `bf16` are
    as for Worker.dense, and `preview` as for Step.read.

    Schedulers follow the data that the job has trained, as under DDP with so many `workers`: by
    default the most that have shared a pass. `scheduler` names them, if they are not PyTorch's.
    A `schedule` with a name goes on through all passes and scripts that give that name.

    `clip_norm` and `clip_value` clip the mean gradient of all workers, as clip_grad_norm_ and
    clip_grad_value_ do under DDP. A `clip_norm` of "auto" is twice the running norm.

    With `average`, the servers keep a moving average of the parameters, with that decay a clock.
    `summed_accumulator` gives torch.optim.Adagrad the option of that name of paceline.Adagrad.
    """

    _step_supports_amp_scaling = True  # GradScaler then calls step() after an overflow too.

    def __init__(
        self,
        optimizer: torch.optim.Optimizer | Sequence[torch.optim.Optimizer],
        model: nn.Module,
        worker: paceline.Worker,
        *,
        reduction: Reduce = "mean",
        clip_norm: _convert.ClipNorm = None,
        clip_value: float | None = None,
        average: float | None = None,
        summed_accumulator: float = 0.0,
        age_aware: bool = True,
        bf16: bool = False,
        preview: bool = True,
        names: Mapping[str, str] | None = None,
        strict: bool = True,
        rank: int | None = None,
        scheduler: Any = None,
        schedule: str | None = None,
        workers: int | None = None,
    ) -> None:
        _held.end(worker)
        inner = [optimizer] if isinstance(optimizer, torch.optim.Optimizer) else list(optimizer)
        for each in inner:
            require_unstepped(each.state)
        _convert.clip_norm(clip_norm)
        if clip_value is not None and not _convert.real("clip_value", clip_value) > 0:
            raise InvalidArgument(f"clip_value must be positive or None, not {clip_value}")
        self.clip_norm, self._clip_watch = clip_norm, ClipWatch()
        self._inner, self._scaler = inner, Scaler()
        self._groups = Groups(inner, age_aware, clip_value or 0.0, summed_accumulator)
        self._observer = paceline.observe(worker.job)
        # A worker that has yet to step holds the clock at 0, while the others may train.
        job_had_trained = self._job_had_trained = (
            found_trained(worker) or self._observer.read({}).clock > 0
        )
        self._predecessor_until = time.monotonic() + _SECONDS_TO_DIE * job_had_trained
        start = Start(model, self._observer, names or {}, strict, rank_of(rank))
        self._inventory, self.skipped = start.inventory, start.skipped
        require_trainable(self._inventory)
        self._groups.check(self._inventory, model)
        self._require_first_of(worker, model)
        self._require_state_of(max(take_clock(each.param_groups) for each in inner), since=0)
        super().__init__([it for each in inner for it in each.param_groups], inner[0].defaults)
        self.worker = worker
        self.clock = 0  # Of the latest step.
        self._was_trial = False  # Likewise. See Schedules.is_trial.
        self._reduction, self._has_looped, self._is_in_pass = reduction, False, False
        self._rolled_back_at = worker.rolled_back_at
        self._declarer = Declarer(worker, reduction, bf16, average, self._groups.rule_of)
        doubt = start.finish(worker, self._declarer.declare, job_had_trained)
        views = self._inventory.views()
        self._mirror = Mirror(model, self._inventory, self._observer, follows_calls=False)
        for name, found in views.items():
            self._inventory.converted[name].stand_in(name).keep_up_to_date(found)
        self._mirror.update_views()
        self._mirror.previews = preview
        self._mirror.rolled_back_at = lambda: worker.rolled_back_at
        self._edits = Edits(self._mirror, worker, start.rank, job_had_trained, doubt)
        _preemption.watch()
        self._epochs: Epochs | None = None
        self._epoch_loops: weakref.WeakSet[EpochLoop] = weakref.WeakSet()
        self._expiry = Expiry(model, worker, self._groups)
        self._schedules = Schedules(
            [self, *inner], worker, self._observer, job_had_trained, scheduler, schedule, workers
        )
        self._skipped = Skipped(self._mirror, self._schedules, job_had_trained)
        self._tally = Tally(lambda: self._gradients.tensors(), averages=reduction == "mean")
        self._leftover = Leftover(self, lambda: self._gradients, self._tally)
        self._rest = SavedRest(worker, self._observer, self._leftover, may_restore=not start.rank)
        self._looper = Looper(
            worker,
            self._mirror,
            self._tally,
            self._leftover,
            self._rest,
            self._begin,
            self._end_loop,
        )
        self._placeholder = Placeholder()
        self._bind()
        self._groups.show_job_rates(worker.tables())
        self._remote_state = RemoteState(self._has_remote_state)
        for each in inner:
            take_over(each)
        for each in (self, *inner):
            guard_state(each, self._remote_state, self._next_clock, self._require_state_of)
            each._opt_called = True  # type: ignore[attr-defined]  # Schedulers warn without it.
        _latest[worker] = weakref.ref(self)

    @property
    def ticket(self) -> paceline.Ticket | None:
        """Of the latest push."""
        return EmptyTicket() if self._was_trial else self._mirror.ticket

    def steps(
        self,
        batches: Iterable[Any] | paceline.FilePass,
        *,
        micro_batches: int | None = None,
        prefetch: Callable[[Any], Mapping[str, Tensor]] | None = None,
        catch_up: bool = True,
        trim: bool = True,
        timeout: float | None = None,
    ) -> Batches:
        """Yields each batch, with the model's parameters freshly read. See Worker.steps.

        A batch that leaves a gradient without calling step() shares its step with the next.
        `prefetch` maps a batch to its ids by table name. When the loop ends, the model holds the
        job's latest parameters.
        """
        ahead = None if prefetch is None else lambda batch: _queries(prefetch(batch))
        options: Any = {"prefetch": ahead, "catch_up": catch_up, "trim": trim, "timeout": timeout}
        start: Any = partial(self.worker.steps, batches, micro_batches=micro_batches, **options)
        in_parts = micro_batches is not None
        require_sharded(batches)
        run = partial(self._run, batches=batches, in_parts=in_parts, timeout=timeout)
        return Batches(batches, start, run, in_parts)

    def epochs(
        self,
        name: str,
        count: int,
        state: MutableMapping[str, Any] | None = None,
        *,
        timeout: float | None = None,
    ) -> Iterator[int]:
        """Yields the numbers of the epochs of `name` that the job has yet to finish.

        Each ends at a barrier for all workers. There the schedulers and the values of `state` are
        saved in the job, and every worker gets what any has changed. After Unavailable, the same
        iterator goes on where it was.
        """
        count, state = _convert.count("count", count), {} if state is None else state
        self._epoch_loops.add(loop := EpochLoop(self._run_epochs(name, count, state, timeout)))
        return loop

    def _run_epochs(
        self, name: str, count: int, state: MutableMapping[str, Any], timeout: float | None
    ) -> Generator[int | Unavailable, None, None]:
        for earlier in [each for each in self._epoch_loops if each.has_timed_out]:
            earlier.close()
        self.worker._ended_passes.forget()  # An epoch may come again whose pass is finished.
        epochs = Epochs(
            self.worker,
            self._observer,
            self._schedules,
            self._groups,
            self._rest,
            name,
            state,
            timeout,
        )
        self._skipped.lift()
        self._edits.before_epochs()
        outer, self._epochs = self._epochs, epochs
        try:
            given = 0
            for epoch in epochs.run(count):
                if not isinstance(epoch, Unavailable):
                    if given < epoch:  # The run is the script's own, though no step may be left.
                        self._skipped.accept()
                    self._edits.set_epoch(f"{name} {epoch}", epochs)
                    given += 1
                yield epoch
        finally:
            self._epochs = outer
            self._edits.set_epoch(None, None)
            self._rest.epoch = None
            self._skipped.note(f"the epochs of '{name}'")

    @uncompiled
    def backward(
        self, loss: Tensor, examples: int, *, new_examples: bool | None = None, **options: Any
    ) -> None:
        """loss.backward(**options), by which the step weighs as its examples do.

        Calls for the parts of a batch leave their mean in .grad. `new_examples` tells a further
        part from a second loss on the same examples, where the batch's size does not.
        """
        self._gradients.remove_placeholder()
        self._tally.backward(loss, _convert.count("examples", examples), new_examples, **options)

    @uncompiled
    def step(self, closure: Callable[[], Any] | None = None, *, cursor: bytes | None = None) -> Any:
        """Pushes the gradients and ends the step."""
        self._require_usable()
        with unscaled_after_error(self), self._looper.stepping(), suppress(FleetOverflowed):
            if getattr(self, "found_inf", False):  # PyTorch would call neither step() nor hooks.
                return self._step(cursor, closure)
            if (scale := getattr(self, "grad_scale", None)) is not None:
                self._gradients.unscale(float(scale))
            return step_within_hooks(self._inner, partial(self._step, cursor), closure)

    step.hooked = True  # type: ignore[attr-defined]  # The wrapped optimizers run all hooks, once.

    def register_step_pre_hook(self, hook: Any) -> RemovableHandle:
        return self._inner[0].register_step_pre_hook(lambda _, *arguments: hook(self, *arguments))

    def register_step_post_hook(self, hook: Any) -> RemovableHandle:
        return self._inner[0].register_step_post_hook(lambda _, *arguments: hook(self, *arguments))

    @uncompiled
    def zero_grad(self, set_to_none: bool = True) -> None:
        self._follow_groups()
        self._gradients.zero(set_to_none)
        self._tally.clear()
        self._looper.note_zero_grad()

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        if not hasattr(self, "worker"):  # The constructor's own calls.
            self.param_groups.append(param_group)
            return
        self._inner[0].add_param_group(param_group)
        self._follow_groups()

    def refresh(self, timeout: float | None = None) -> None:
        """Loads the job's latest parameters into the model, also after the worker has left."""
        _held.end(self.worker)
        self._skipped.accept()
        self._edits.refresh(timeout)

    @contextmanager
    def paused(self, timeout: float | None = None, *, averaged: bool = False) -> Iterator[None]:
        """For validation: nobody waits for this worker, and the model stays at one version.

        If `averaged`, the model has the moving average until the block ends.
        """
        _held.end(self.worker)
        with self._edits.frozen(timeout, bool(averaged)), self.worker.paused(timeout):
            self._keep_up_with_epochs()
            yield
        self._keep_up_with_epochs()

    def editing(self, *, repeatable: bool = False) -> AbstractContextManager[None]:
        """What the block changes in the weights and buffers is written to the job when it ends.

        An edit counts once for all ranks, unless it is `repeatable`, as a projection is.
        """
        _held.end(self.worker)
        self._skipped.refuse()
        return self._edits.editing(bool(repeatable))

    def stop_job(self, timeout: float | None = None) -> None:
        """Ends every worker's loops, as for early stopping. See Worker.stop_job."""
        self._skipped.refuse()
        if not self._keep_up_with_epochs():
            self.worker.stop_job(timeout)

    def _keep_up_with_epochs(self) -> bool:
        """True if the others have finished this worker's epoch, so that it decides nothing."""
        return self._epochs is not None and self._epochs.keep_up()

    def _run(
        self, loop: paceline.Loop[Any], batches: Any, in_parts: bool, timeout: float | None
    ) -> Iterator[Any]:
        self._looper.before_loop(in_epochs=self._epochs is not None, timeout=timeout)
        role = sampler_role(batches)
        name = (getattr(batches, role) if role else batches).name if loop.shared else None
        has_place = loop.shared or self.worker._bookmark.is_used
        self._prepare_loop(
            name, None if has_place else _length_of(batches), isinstance(batches, paceline.FilePass)
        )
        self._is_in_pass = loop.shared
        with self._edits.looping():
            yield from self._looper.run(loop, name, in_parts, timeout)
        self._keep_up_with_epochs()
        if loop.shared and self.worker.came_late and not self._schedules.in_epochs:
            self._skipped.note(f"pass '{name}'")

    def _prepare_loop(
        self, pass_name: str | None, own_length: int | None, over_files: bool
    ) -> None:
        self._require_usable()
        require_trainable(self._inventory)
        self._skipped.lift()
        self._follow_groups()
        self._edits.before_loop()
        self._expiry.scan()
        self._groups.show_job_rates(self.worker.tables())
        self._schedules.begin_loop(pass_name, own_length, over_files)
        self._has_looped = True

    def _begin(self, step: paceline.Step, timeout: float | None) -> None:
        rolled_back_at = self.worker.rolled_back_at
        if rolled_back_at != self._rolled_back_at:
            require_same_model(self._inventory, self.worker, self._observer, timeout)
            self._rolled_back_at = rolled_back_at
            self._edits.after_rollback(timeout)
        _preemption.watch()
        self._edits.before_step()
        self._skipped.accept()
        self._gradients.clear_pushed(self._looper.expects_clearing)
        self._scaler.begin_step(step, self._leftover.has_values)
        self.clock = max(step.clock - 1, 0)  # As a scheduler saw it that was stepped on time.
        if self._looper.was_unfinished:
            self._schedules.note_unfinished_step()
        self._schedules.begin_step(step, rolled_back_at, timeout)
        self.clock = step.clock
        self._mirror.begin(step, timeout)
        self._edits.before_batch(step, self._is_in_pass or self.worker._bookmark.is_used)
        if self.worker.live_workers > 1:
            self._gradients.watch(self._clip_watch)

    def _end_loop(self, finished: bool, timeout: float | None) -> None:
        ends_early = not finished or self.worker.stopped
        has_finished_pass = self._is_in_pass and not ends_early
        self._edits.after_loop(finished, has_finished_pass, timeout)
        if not (ends_early and self._mirror.has_validated):
            self._mirror.update(timeout)
            self._edits.watch_for_use(timeout)
        self._schedules.end_loop(finished, timeout)
        if self._epochs is not None:
            self._mirror.await_push(timeout)
            self._epochs.meeting.end_loop(self._edits.has_stepped_in_loop, has_finished_pass)

    def _step(self, cursor: bytes | None, closure: Callable[[], Any] | None) -> Any:
        with torch.enable_grad():
            result = None if closure is None else closure()
        self._follow_groups()
        if not self._tally.counted:  # Optimizer.backward has always begun afresh after a step.
            self._gradients.require_cleared()
        self._gradients.remove_placeholder()
        is_in_loop = self._mirror.step is not None
        if not is_in_loop and not self._begin_outside_loop():
            return result
        for each in (self, *self._inner):
            if each.state is not self._remote_state:
                self._remote_state.refuse()
                each.state = self._remote_state
        if self.worker.live_workers > 1:
            self._refuse_clipping()
        is_cut = is_in_loop and self._looper.ends_cut_accumulation()
        self._was_trial = self._schedules.is_trial and is_in_loop
        if self._was_trial:
            self._give_back()
        else:
            self._looper.before_push()
            with self._mirror.turn:
                self._push(cursor, is_cut)
        return result

    def _refuse_clipping(self) -> None:
        """Not if the other worker is the one that this restart replaces."""
        try:
            self._gradients.refuse_clipping(self._clip_watch)
        except InvalidArgument:
            while self.worker.live_workers > 1 and time.monotonic() < self._predecessor_until:
                time.sleep(_SECONDS_BETWEEN_LOOKS)
            if self.worker.live_workers > 1:
                raise

    def _give_back(self) -> None:
        """Ends the step as if it were dropped."""
        assert self._mirror.step is not None
        self._schedules.end_trial(self._looper.batches)
        self._edits.note_trial(self._mirror.step._withdraw())
        self._gradients.note_push()
        self._tally.clear()
        self._mirror.leave_step()
        self._mirror.refresh(self._mirror.timeout)
        if self._schedules.trial_overflows and self._scaler.feign_overflow(self):
            self._schedules.note_overflow(self._looper.batches)
            raise FleetOverflowed

    def _begin_outside_loop(self) -> bool:
        if not self._tally.has_gradients():
            if self._has_looped:
                return False
            raise Error("call step() in `for batch in optimizer.steps(...)`, after backward()")
        if self._rest.is_in_model:
            self._skipped.accept()
        self._edits.before_step()
        self._mirror.step = self._looper.step_outside()
        return self._mirror.step is not None

    def _push(self, cursor: bytes | None, is_cut: bool) -> None:
        step, tally, buffers = self._mirror.step, self._tally, self._mirror.buffers
        assert step is not None
        exact = self._edits.before_push(step)
        is_scaled = hasattr(self, "found_inf")
        overflowed = bool(getattr(self, "found_inf", False))
        skips_together = self._scaler.before_push(step, self)
        examples = tally.examples or self._looper.examples or 1
        factor = examples if self._reduction == "mean" else 1
        skipped = overflowed or (tally.counted and not tally.examples)
        parts = [] if skipped else self._gradients.parts()
        means = changed = buffers.changed(buffers.moving)
        if parts:
            parts += self._expiry.keep_alive()
            means = changed | self._schedules.records(self._looper.batches)
        elif not (overflowed and skips_together):
            examples = 1  # The least weight, for the buffers that forward() has changed anyway.
        if overflowed and (skips_together or self.worker.live_workers <= 1):
            means = changed | self._schedules.overflow_records(self._looper.batches, skips_together)
        lr_scale, momentum = self._groups.tunings(it for part in parts for it in part.ids.tables)
        if is_cut:
            ticket = step._withdraw()
            buffers.mark_synced(changed)
            self._edits.note_push(ticket)
        elif not (parts or means or exact):
            ticket = step.push(cursor=cursor)
        else:
            factors = [factor * self._groups.sign_of(part.ids.tables[0]) for part in parts]
            parts += (Part(Packed.dense([name]), values) for name, values in means.items())
            ticket = self._push_unless_undone(
                step,
                pack(parts + exact, factors + [examples] * len(means) + [1] * len(exact)),
                examples=examples,
                cursor=cursor,
                lr_scale=lr_scale,
                momentum=momentum,
                clip_norm=self.clip_norm,
                loss=tally.mean_loss(is_scaled),
                copy=False,
            )
            buffers.mark_synced(changed)
            self._edits.note_push(ticket)
        self.clock = step.clock
        self._gradients.note_push()
        self._mirror.note_push(ticket)
        self._schedules.dropped_steps.note_push(ticket)
        tally.clear()
        is_alone = self.worker.live_workers <= 1
        if overflowed and (skips_together or is_alone):
            self._schedules.note_overflow(self._looper.batches)
        if not is_cut and self._scaler.after_push(ticket, self, is_alone, self._mirror.timeout):
            self._schedules.note_overflow(self._looper.batches)
            raise FleetOverflowed

    def _push_unless_undone(
        self, step: paceline.Step, updates: Packed, **options: Any
    ) -> paceline.Ticket:
        """A rollback drops the step, and takes away tables that are newer than its checkpoint."""
        try:
            return step.push(updates, **options)
        except InvalidArgument:
            if self.worker.rolled_back_at == self._rolled_back_at or not self._looper.is_running:
                raise
        return step.push(cursor=options["cursor"])

    def _follow_groups(self) -> None:
        if list(map(id, self.param_groups)) != list(map(id, self._listed)):
            raise InvalidArgument(
                "a group in the wrapper's param_groups was replaced, added or removed. Change a "
                "group in place, as in param_groups[0]['lr'] = x, or call add_param_group"
            )
        if not self._groups.scan():
            return
        try:
            self._groups.check(self._inventory, self._mirror.model)
            self._declarer.declare(self._inventory)
            self._bind()
        except BaseException:
            self._groups.forget_scan()
            self._edits.note_refusal()
            raise

    def _bind(self) -> None:
        mirror, groups = self._mirror, self._groups
        for weight in mirror.stand_ins:
            if weight.tables.optimizer and not groups.has(weight):
                self._inner[0].param_groups[0]["params"].append(weight)
        groups.scan()
        self._listed = [group for each in self._inner for group in each.param_groups]
        self.param_groups[:] = self._listed
        dense = {name: it for name, it in mirror.parameters.all.items() if groups.has(it)}
        sparse = {table: weight for weight in mirror.stand_ins for table in weight.tables.dims}
        groups.bind(dense | sparse, self.worker.tables())
        mirror.parameters.trained = dense
        self._gradients = Gradients(
            dense,
            trained=[weight for weight in mirror.stand_ins if groups.has(weight)],
            others=[weight for weight in mirror.stand_ins if not groups.has(weight)],
            placeholder=self._placeholder,
        )

    def _require_usable(self) -> None:
        if self._mirror.released or _latest[self.worker]() is not self:
            raise Error(
                "a newer Optimizer has taken this one's model or worker. To use two at once, write "
                "Optimizer([first, second], model, worker), and call its step() alone"
            )
        if self._mirror.is_frozen:
            raise Error("a paused optimizer takes no steps: leave `with optimizer.paused():` first")

    def _require_first_of(self, worker: paceline.Worker, model: nn.Module) -> None:
        earlier = _latest[worker]() if worker in _latest else None
        if (
            earlier is None
            or earlier._mirror is not keeper_of(model)
            or earlier._mirror.ticket is None
        ):
            return
        shared = any(map(earlier._groups.has, filter(self._groups.has, model.parameters())))
        if shared and any(map(has_state, self._groups.rules())):
            raise InvalidArgument(
                "the servers keep the first optimizer's state, which a new one would not have. "
                "Keep the first, and change its param_groups or call add_param_group"
            )

    def _has_remote_state(self) -> bool:
        return self._mirror.ticket is not None and any(map(has_state, self._groups.rules()))

    def _next_clock(self) -> int:
        return 0 if self._mirror.ticket is None else self.clock + 1

    def _require_state_of(self, clock: int, since: int) -> None:
        """A state_dict() of `clock` is being loaded, and this worker has trained until `since`."""
        is_new = not (self._job_had_trained or self._observer.read({}).clock)
        is_elsewhere = clock < since or (clock and is_new)
        if is_elsewhere and any(map(has_state, self._groups.rules())):
            raise InvalidArgument(
                "an optimizer's state is on its job's servers, and state_dict() has only its "
                "groups. To go back to it, or on from it in a new job, use paceline.checkpoint and "
                "paceline.restore. To start with no state, load only the model"
            )


def _length_of(batches: Any) -> int:
    try:
        return len(batches)
    except TypeError:  # Also of a DataLoader over a stream.
        return 0


def _queries(ids: Mapping[str, Tensor]) -> Queries:
    return dict(zip(ids, arrays_on_host(list(ids.values())), strict=True))
