"""The loop that Optimizer.steps gives."""

import gc
import logging
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from typing import Any

import paceline
from paceline import _held
from paceline._errors import Error, InvalidArgument, PushRefused, Unavailable
from paceline._pass_loop import PassLoop
from paceline.torch import _kept_losses, _look_ahead
from paceline.torch._distributed import watch_collectives
from paceline.torch._early_step import EarlyStep
from paceline.torch._last_step import LastStep
from paceline.torch._leftover import Leftover
from paceline.torch._mirror import Mirror
from paceline.torch._saved_rest import SavedRest
from paceline.torch._tally import Tally

# A loop may be left by an exception, which must not hang on a cluster that is down.
_SECONDS_AFTER_BREAK = 3.0

Run = Callable[[paceline.Loop[Any]], Iterator[Any]]


class Batches:
    """Can take a DataLoader's place: it has its length and attributes, and serves many epochs."""

    def __init__(
        self, source: Any, start: Callable[[], paceline.Loop[Any]], run: Run, in_parts: bool
    ) -> None:
        self._source, self._start, self._run, self._in_parts = source, start, run, in_parts
        self._begun_by_next: Iterator[Any] | None = None
        self._unfinished: list[paceline.Loop[Any]] = []

    def __iter__(self) -> Iterator[Any]:
        if self._begun_by_next is not None:
            return self._begun_by_next
        loop = self._unfinished.pop() if self._unfinished else self._start()
        return _Epoch(loop, self._run, self._unfinished)

    def __next__(self) -> Any:
        self._begun_by_next = iter(self)
        return next(self._begun_by_next)

    def __len__(self) -> int:
        if self._in_parts:
            raise TypeError("with micro_batches, the number of steps is not known beforehand")
        return len(self._source)

    def __bool__(self) -> bool:
        return True

    def __getattr__(self, name: str) -> Any:
        return getattr(vars(self).get("_source"), name)


class _Epoch(Iterator[Any]):
    """Unlike a generator, it goes on after an error. After one that invites another try, its loop
    is in `unfinished`, so that a new `for` goes on too."""

    def __init__(
        self, loop: paceline.Loop[Any], run: Run, unfinished: list[paceline.Loop[Any]]
    ) -> None:
        self._loop, self._run, self._unfinished = loop, run, unfinished
        self._batches = run(loop)

    def __next__(self) -> Any:
        self._unfinished.clear()
        try:
            return next(self._batches)
        except StopIteration:
            raise
        except BaseException as error:
            self._batches = self._run(self._loop)
            if isinstance(error, Unavailable | PushRefused):
                self._unfinished.append(self._loop)
            raise

    def close(self) -> None:
        """As a `break`, for an iterator that is kept in a variable."""
        self._batches.close()  # type: ignore[attr-defined]


class Looper:
    """Hands out a step's batches until the script pushes it. It runs one loop at a time.

    It calls `begin` for each step, and `end` with whether the loop ran to its last batch.
    """

    def __init__(
        self,
        worker: paceline.Worker,
        mirror: Mirror,
        tally: Tally,
        leftover: Leftover,
        saved_rest: SavedRest,
        begin: Callable[[paceline.Step, float | None], None],
        end: Callable[[bool, float | None], None],
    ) -> None:
        self.examples = 0  # Of the latest step, if a pass knows them. They weigh a plain backward.
        self.batches = 1  # In the latest step. A set of micro-batches is one.
        self.was_unfinished = False  # The latest step has gone back before the script's step().
        self._has_parts = False  # The latest loop has micro-batches.
        self._has_repeats = False  # Some of its batches have come again.
        self._worker, self._mirror, self._tally, self._leftover = worker, mirror, tally, leftover
        self._saved_rest, self._begin, self._end = saved_rest, begin, end
        self._loop: paceline.Loop[Any] | None = None
        # Of the latest step: its ticket, its loop, and the rollback that it came after.
        self._ticket: paceline.Ticket | None = None
        self._step_of: Callable[[], paceline.Loop[Any] | None] = lambda: None
        self._rolled_back_at = worker.rolled_back_at
        self._owes = False  # That step has ended unpushed, and its gradient is in the model.
        self._is_shared = False
        self._before: list[tuple[int, int]] = []  # The gradient, before the batch in hand.
        self._left: paceline.Step | None = None  # Of a pass, if it owes a gradient of every batch.
        self._first: _look_ahead.FirstBatch | None = None  # While no batch has been used.
        self._looks_ahead = False
        self._passed_first = False  # Of a pass, unused. So the script may yet prove to look ahead.
        self._is_upset = False  # The loop's batches have not come as they would in one process.
        self._has_given_back = False
        self._is_cut = False  # A drop has cut an accumulation short, and the script counts on.
        self._leaves_rest = False  # The script's own batches have run out between its steps.
        self._last: LastStep | None = None
        self._early = EarlyStep()
        self._losses = leftover.losses
        self._pass_name: str | None = None
        self._began_pass = False  # Nothing of it had been trained before the loop.
        self._step_on_unclaimed: Callable[[], None] | None = None  # See _hold.
        self._is_in_epochs = False
        self._displaced: weakref.WeakSet[object] = weakref.WeakSet()  # By a loop, in mid-step.
        self._has_displaced_gradient = False
        self._after_loop: list[tuple[int, int]] = []  # The gradient, as the latest loop left it.
        self._steps_late = False  # In this loop, step() has come before a batch's backward().
        self._is_first = False  # The latest step, of its loop.
        self._earlier_examples = 0  # In the step, before the batch in hand.
        mirror.add_hook(mirror.model.register_state_dict_pre_hook, lambda *_: _held.end(worker))

    @property
    def expects_clearing(self) -> bool:
        """Batches that come again may put a script's zero_grad() out of step with its step()."""
        return not (self._has_parts or self._has_repeats)

    @property
    def is_running(self) -> bool:
        return self._loop is not None

    def before_loop(self, in_epochs: bool, timeout: float | None) -> None:
        """A pass's gradient that the script has not cleared must not go on without its items."""
        if self._last is not None:
            self._last.leave_unclaimed = None
        _held.end(self._worker)
        step_on_it, self._step_on_unclaimed = self._step_on_unclaimed, None
        left = None if self._was_rolled_back() else self._left
        if step_on_it and left and self._leftover.has_values():
            step_on_it()
            left._ticket.wait(timeout)  # No loop is there to repeat it.
        self._is_in_epochs = in_epochs

    def run(
        self, loop: paceline.Loop[Any], pass_name: str | None, in_parts: bool, timeout: float | None
    ) -> Iterator[Any]:
        if self._loop is not None:
            if self._mirror.step is not None:
                self._displaced.add(self._loop)
                self._has_displaced_gradient = self._leftover.has_values()
            self._leave(self._loop)
        has_gone_back = self._owes and (self._is_shared or self._step_of() is loop)
        if has_gone_back or self._losses.was_refused:
            self._discard()
        self._losses.begin_loop(loop.shared)
        self._loop, self.examples = loop, 0
        # The garbage collector clears this before it frees the connection and ends the loop.
        mirror = weakref.ref(self._mirror)
        refuse_collectives = watch_collectives(pass_name)
        is_held = False
        try:
            for step, batch in loop:
                self._pass_name, self._has_parts = pass_name, in_parts
                if loop in self._displaced:
                    self._displaced.remove(loop)
                    self._discard()
                is_back = self._is_back(loop)
                is_first = self._begin_step(step, loop, timeout)
                if in_parts:
                    if (yield from self._in_parts(None if is_back else batch, loop)):
                        is_held = self._run_out(step, loop)
                else:
                    in_hand = [] if is_back else [batch]
                    del batch  # FirstBatch counts who has it.
                    if is_first:
                        self._first = _look_ahead.FirstBatch(in_hand)
                        if loop.shared and _is_last_round(step):  # No later batch will show it.
                            self._first.watch_calls(self._mirror.model)
                    if (yield from self._until_stepped(in_hand, loop)):
                        is_held = self._run_out(step, loop)
                self._leave_step()
                refuse_collectives()
                if is_held:
                    break
        except GeneratorExit:
            if mirror() is None:
                self._loop = None
            elif self._leave(loop) and self._mirror.ticket is not None:
                with suppress(Error):  # The parameters are then updated when they are used.
                    self._end(False, _SECONDS_AFTER_BREAK)
            raise
        finally:
            self._leave(loop)
            self._displaced.discard(loop)
        self._is_shared = False  # The pass has recorded the items of any gradient that is left.
        if is_held:
            assert isinstance(loop, PassLoop)
            self._hold(step, loop, timeout)
        else:
            self._end(True, timeout)
            if loop.shared:
                self._saved_rest.restore_after_pass(pass_name, timeout)

    def note_zero_grad(self) -> None:
        self._leftover.note_zero_grad()
        self._has_displaced_gradient = False
        self._owes, self._left = False, None
        if self._first is not None and not self._first.passed:  # So it is not held back.
            self._forget_first()
        if self._last is not None:
            _held.end(self._worker)

    def stepping(self) -> AbstractContextManager[None]:
        """The script's step() is made in this context."""
        self._losses.require_none_refused()
        self._judge_first(is_stepping=True)
        self._leftover.note_step(in_loop=self._mirror.step is not None)
        return nullcontext() if self._last is None else self._last.by_script()

    def ends_cut_accumulation(self) -> bool:
        """Asked at a step() in a loop. Such a step lacks the batches from before the drop.

        If it is dropped too, the script's count is in step with the batches that come again.
        """
        is_cut, self._is_cut = self._is_cut, False
        return is_cut and self._early.has_used_batch()

    def before_push(self) -> None:
        loop, has_values = self._loop, self._leftover.has_values
        if isinstance(loop, PassLoop) and self._early.put_back(loop, has_values):
            self.examples, self.batches = self._earlier_examples, max(self.batches - 1, 1)
            self._steps_late |= self._is_first or has_values()

    def step_outside(self) -> paceline.Step | None:
        """For the rest of an accumulated gradient, or a second step on one batch."""
        owes, left, self._owes, self._left = self._owes, self._left, False, None
        if self._last is not None:
            return self._last.step
        if self._loop is not None and self._early.has_put_back:
            return self._step_on_put_back(self._loop)
        if self._loop is not None and self._loop.shared and self._leftover.has_values():
            raise InvalidArgument(
                "step() was called twice for one batch of a pass. The first saves the batch as "
                "trained, so a restart would never make the second. Add the losses and step once, "
                "or loop over batches of your own, and give the last step() of each its cursor"
            )
        if self._loop is None and self._may_be_displaced():
            raise InvalidArgument(
                "another loop over steps() has run between a batch and its step(), so that batch "
                "has gone back, and would be trained twice. Validate over the loader itself, in "
                "`with optimizer.paused():`, or after step(). If you have only looked at a batch, "
                "close() its iterator"
            )
        if self._passed_first and self._loop is None and not (owes or self._leftover.is_taken()):
            raise _look_ahead.refusal()
        if owes and self._is_shared:  # Only the step that holds its items may have it.
            if left is None:
                self._discard()
            return left
        if self._leftover.is_taken():
            return None
        step = None
        with suppress(paceline.Stopped):
            step = self._worker.begin()
        # Drops are known by now. The gradient of a batch that comes again must not count twice.
        ticket = self._ticket if self._loop is not None else None
        if (ticket and ticket._fate() == "dropped") or (
            (ticket or owes) and self._was_rolled_back()
        ):
            self._discard()
            return None
        return step

    def _may_be_displaced(self) -> bool:
        """The gradient may be of such a loop's batch, unless it is all from a later loop."""
        if not self._displaced or self._leftover.is_taken():
            return False
        return self._has_displaced_gradient or self._leftover.stamps() != self._after_loop

    def _step_on_put_back(self, loop: paceline.Loop[Any]) -> paceline.Step | None:
        step, _ = next(loop, (None, None))
        if step is None:
            self._discard()
        elif self._is_back(loop):
            self._ticket, self.examples, self.batches = step._ticket, loop.examples, 1
            return step
        else:
            self._give_back(step)
        return None

    def _is_back(self, loop: paceline.Loop[Any]) -> bool:
        """Whether the new step's batch is one that the script has had, and that was put back."""
        if not (self._early.has_put_back and isinstance(loop, PassLoop)):
            return False
        is_back = self._early.is_back(loop) and not self._was_rolled_back()
        if not is_back:
            self._discard()
        return is_back

    def _begin_step(
        self, step: paceline.Step, loop: paceline.Loop[Any], timeout: float | None
    ) -> bool:
        """Returns whether it is its loop's first."""
        is_first = self._is_first = self._step_of() is not loop
        if is_first:
            self._saved_rest.begin_loop(self._pass_name, timeout)
            self._looks_ahead = self._passed_first = self._is_upset = self._steps_late = False
            self._has_repeats = self._is_cut = self._leaves_rest = False
            self._leftover.begin_loop()
            self._began_pass = loop.shared and not step.pass_progress().trained
        elif (self._looks_ahead or self._losses.looks_ahead) and loop._has_repeated:
            raise _look_ahead.refusal()
        elif self._was_rolled_back() or (self._ticket and self._ticket._fate() == "dropped"):
            self._is_upset = self._has_repeats = True
        self._has_repeats |= loop._has_repeated
        self._is_upset |= self._worker.live_workers > 1
        if self._owes and not (is_first or loop.shared):
            self._is_cut = self._leaves_rest = self.was_unfinished = True
        is_undone = self._was_rolled_back() and (self._owes or not is_first)
        if is_undone:
            self._leftover.forget_carried()
            self._discard()
        elif self._owes and not is_first:  # The batches had run out, so they are coming again.
            self._discard()
            if self._ticket and self._ticket._fate() == "dropped":
                self._mirror.discard_buffers()
        self._rolled_back_at = self._worker.rolled_back_at
        self._loop, self._step_of, self._is_shared = loop, weakref.ref(loop), loop.shared
        self._ticket, self._owes, self._left, self.batches = step._ticket, False, None, 1
        self._begin(step, timeout)
        self.was_unfinished = False
        has_rest = is_undone and self._saved_rest.restore_after_rollback(timeout)
        self._leftover.begin_step(step, is_first or has_rest)
        self._losses.begin_step(self._pass_name, step._ticket)
        return is_first

    def _until_stepped(
        self, in_hand: list[Any], loop: paceline.Loop[Any]
    ) -> Generator[Any, None, bool]:
        """Returns whether the batches ran out in the middle of an accumulation, or may have.

        `in_hand` has the step's first batch, unless the script has had that already.
        """
        unused = self.examples = 0
        while True:
            self._earlier_examples, self.examples = self.examples, loop.examples - unused
            if not (is_back := not in_hand):
                self._tally.begin_batch(in_hand[0])
                self._leftover.accumulation.begin_batch()
                self._early.begin_batch(opens_step=self.batches == 1)
                self._before = self._leftover.stamps() if loop.shared else []
                self._losses.begin_batch()
                yield in_hand.pop()
                self._losses.require_none_refused()
                self._early.end_batch(was_pushed=self._mirror.step is None)
            if (step := self._mirror.step) is not None and step._was_interrupted:
                self._forget_first()
                return step.ticket is None and self._give_back(step)  # A read of this batch failed.
            is_idle = step is not None and step.ticket is None and not self._is_accumulating()
            if is_idle:
                self._losses.mark()
            if self._keeps_unused(loop) or (is_back and is_idle):
                unused, self.examples = loop.examples, 0
            elif self._is_accumulating():
                self._leftover.note_unstepped()
            elif is_idle and self._waits_for_losses(loop):
                unused, self.examples = loop.examples, 0
            else:
                return False
            try:
                in_hand.append(loop.extend())
            except StopIteration:
                self._judge_first(is_stepping=False)
                return self._is_accumulating() or self._losses.count() > 0
            self.batches += 1

    def _waits_for_losses(self, loop: paceline.Loop[Any]) -> bool:
        """Whether the step goes on, since a pass must not save a batch whose graph lives.

        A loop's variable has the latest, so a long step ends without that batch.
        """
        if not (isinstance(loop, PassLoop) and self._losses.count()):
            return False
        return not (self._losses.has_only_the_latest() and self._early.carry_over(loop))

    def _keeps_unused(self, loop: paceline.Loop[Any]) -> bool:
        """A pass must not record a loop's first batches while the script may be fetching ahead."""
        if (first := self._first) is None:
            return False
        if not first.is_unused():
            if self._is_accumulating():
                self._judge_first(is_stepping=True)
            else:
                self._passed_first = False
            self._forget_first()
            return False
        self._passed_first = loop.shared
        if first.go_past(self._mirror.model):
            return loop.shared
        self._judge_first(is_stepping=False)
        return False

    def _judge_first(self, is_stepping: bool) -> None:
        """Only once another batch has taken its place does a loop's variable let go of it."""
        if (first := self._first) is not None and first.passed > (not is_stepping):
            self._looks_ahead = first.is_kept()
            if self._looks_ahead and self._is_shared:
                self._discard()
                raise _look_ahead.refusal()
        self._forget_first()

    def _forget_first(self) -> None:
        first, self._first = self._first, None
        if first is not None:
            first.close()

    def _run_out(self, step: paceline.Step, loop: paceline.Loop[Any]) -> bool:
        """Decides on the rest of an accumulation. Returns whether the loop ends with its step open.

        As in PyTorch, it is the script's. The loop steps on it only where the script cannot:
        others wait for its items, more may come, or they have not come as the script counts them.
        """
        leftover, worker = self._leftover, self._worker
        if not isinstance(loop, PassLoop):
            # Only the script can give the cursor that belongs with it.
            is_due = loop._must_end_on_a_push() and not worker._bookmark.is_used
            is_due &= not self._leaves_rest
            if is_due and leftover.has_values() and not leftover.is_rejected():
                leftover.own_step()()
            return False
        if worker.live_workers == 0 or self._was_rolled_back():  # The step is dropped.
            self._is_cut |= leftover.has_values()
            return self._give_back(step)
        if not (has_values := leftover.has_values()):
            self._discard()
            if not self._losses.count():
                return False
        is_alone = step.pass_progress().workers <= 1
        has_the_rest = is_alone and loop._has_all_the_rest()
        may_wait = has_the_rest and worker.live_workers <= 1 and not loop._feed.may_grow()
        if not has_values:
            return may_wait or self._refuse_kept_losses()
        has_stepped, needs_script = leftover.accumulation.steps > 0, leftover.needs_script()
        is_miscounted = self._is_upset and has_stepped and not leftover.accumulation.is_too_long()
        if may_wait and not is_miscounted:
            return True
        if has_the_rest and needs_script and not leftover.is_rejected():
            return not loop._feed.await_more() or self._give_back(step)
        if leftover.is_rejected(self._steps_late):
            if not (has_stepped or self._has_given_back):  # Its next batch will show that for sure.
                self._give_back(step)
        elif needs_script and is_alone:  # A worker that has gone holds the others, or this is dead.
            self._give_back(step)
        elif leftover.accumulation.is_out_of_character():
            self._discard()
            raise InvalidArgument(
                "the loop over a pass has made no step(), and has added up the gradients of more "
                "batches than the script steps on. To train on them, call step() in the loop. Only "
                "to look at them, loop over batches of your own"
            )
        else:
            leftover.own_step()()
        return False

    def _refuse_kept_losses(self) -> bool:
        """A loop's variable has one batch's graph. A script that has more may yet sum them.

        One that sums is refused before its first step.
        """
        if self._leftover.accumulation.has_stepped_in_loop():
            return False
        if self._losses.count() > 1:
            gc.collect()
        if self._losses.count() > 1:
            raise _kept_losses.refusal()
        return False

    def _give_back(self, step: paceline.Step) -> bool:
        """The step's items come again."""
        self._discard()
        self._mirror.discard_buffers()
        step._was_interrupted = self._is_upset = self._has_given_back = self.was_unfinished = True
        return False

    def _hold(self, step: paceline.Step, loop: PassLoop, timeout: float | None) -> None:
        """A script that has had a whole pass and has never stepped may only be measuring.

        Until it begins another loop, its gradient is not stepped on, and its items stay unsaved,
        as at a `break`. But an epoch must not end without them.
        """

        def end(has_gradient: bool) -> None:
            self._last, self._owes, self._left = None, has_gradient, None

        def leave_unclaimed(own_step: Callable[[], None]) -> None:
            self._left, self._is_shared, self._step_on_unclaimed = step, True, own_step
            logging.getLogger("paceline").warning(
                "the script has made no step() on pass '%s'. It is trained only if step() or "
                "another loop comes before zero_grad()",
                self._pass_name,
            )
            self._end(False, timeout)

        may_measure = self._began_pass and not (
            self._leftover.accumulation.steps or self._is_in_epochs
        )
        self._last = LastStep(
            self._worker,
            self._mirror,
            self._leftover,
            loop,
            step,
            timeout,
            end,
            partial(self._end, True, timeout),
            leave_unclaimed if may_measure else None,
            partial(self._saved_rest.copy, step, self._pass_name, timeout),
        )

    def _in_parts(
        self, parts: Iterable[Any] | None, loop: paceline.Loop[Any]
    ) -> Generator[Any, None, bool]:
        """As _until_stepped. `parts` is None if the script has had the step's first set."""
        while True:
            if parts is not None:
                self._losses.begin_batch()
                yield self._counted(parts)
                self._losses.require_none_refused()
            if self._is_accumulating():
                raise InvalidArgument(
                    "with micro_batches, call step() or zero_grad() after each set of parts. To "
                    "accumulate over more batches, raise micro_batches"
                )
            if (step := self._mirror.step) is None or step.ticket is not None:
                return False
            self._losses.mark()
            if step._was_interrupted or not self._waits_for_losses(loop):
                return False
            assert isinstance(loop, PassLoop)
            if (parts := loop._another_set()) is None:
                return True
            self.batches += 1

    def _counted(self, parts: Iterable[Any]) -> Iterator[Any]:
        for index, part in enumerate(parts):
            self._tally.begin_batch(part, is_part=index > 0)
            yield part

    def _is_accumulating(self) -> bool:
        step = self._mirror.step
        return step is not None and step.ticket is None and self._tally.has_gradients()

    def _was_rolled_back(self) -> bool:
        return self._worker.rolled_back_at != self._rolled_back_at

    def _discard(self) -> None:
        self._leftover.discard()
        self._has_displaced_gradient = False
        self._owes, self._left = False, None

    def _leave_step(self) -> None:
        step = self._mirror.step
        if step is not None and step.ticket is not None:  # Ctrl-C came as step() had pushed it.
            self._discard()
            self._mirror.note_push(step.ticket)
        elif self._is_accumulating():
            is_whole = self._is_shared and self._leftover.stamps() != self._before
            self._owes, self._left = True, step if is_whole else None
        self._mirror.leave_step()

    def _leave(self, loop: paceline.Loop[Any]) -> bool:
        """False if another loop has begun since."""
        if self._loop is not loop:
            return False
        self._leave_step()
        self._forget_first()
        if self._early.has_put_back:
            self._discard()
        self._early.forget()
        self._loop = None
        self._after_loop = self._leftover.stamps() if self._displaced else []
        loop.close()
        return True


def _is_last_round(step: paceline.Step) -> bool:
    """Whether its pass has no more than a batch left for each worker."""
    progress = step.pass_progress()
    return progress.total - progress.trained <= max(progress.workers, 1)
