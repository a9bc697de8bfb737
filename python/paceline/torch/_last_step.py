"""The step that a lone worker's loop leaves open, when its pass ends in mid-accumulation."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import torch

import paceline
from paceline import _held
from paceline._errors import StepDropped
from paceline._pass_loop import PassLoop
from paceline.torch._intercept import Hook
from paceline.torch._leftover import Leftover
from paceline.torch._mirror import Mirror


class LastStep:
    """It has the pass's last items, and their gradient is in the model for the script's step().

    If the script goes on to something else, it is ended here. Then `release` is called with
    whether a gradient is left, and `end_loop` once the pass is saved. With `leave_unclaimed`,
    a gradient that the script has not touched is left as it is, and the pass is not saved.
    """

    def __init__(
        self,
        worker: paceline.Worker,
        mirror: Mirror,
        leftover: Leftover,
        loop: PassLoop,
        step: paceline.Step,
        timeout: float | None,
        release: Callable[[bool], None],
        end_loop: Callable[[], None],
        leave_unclaimed: Callable[[Callable[[], None]], None] | None,
        copy_rest: Callable[[], Callable[[], None]],
    ) -> None:
        self._worker, self._leftover, self._loop = worker, leftover, loop
        self._step, self._timeout = step, timeout
        self._release, self._end_loop = release, end_loop
        self._rolled_back_at = worker.rolled_back_at
        self._stamps = leftover.stamps()
        is_rejected = leftover.is_rejected()
        is_the_scripts = (
            leftover.needs_script() or is_rejected or leftover.accumulation.is_too_long()
        )
        self._push_with_rest = copy_rest() if leftover.has_values() and not is_rejected else None
        self._own_step = None
        if leftover.has_values() and not is_the_scripts:
            self._own_step = leftover.own_step()
        self.leave_unclaimed = leave_unclaimed
        self._hook = None
        if not isinstance(mirror.model, torch.jit.ScriptModule):  # That takes no hook.
            # A call that autograd records may be for one more loss.
            hook = Hook(lambda *_: None if torch.is_grad_enabled() else _held.end(worker))
            self._hook = mirror.model.register_forward_pre_hook(hook, prepend=True)
        _held.hold(worker, self._end)

    @property
    def step(self) -> paceline.Step | None:
        """None after a rollback, which has undone the gradient."""
        if self._worker.rolled_back_at == self._rolled_back_at:
            return self._step
        self._leftover.discard()
        return None

    @contextmanager
    def by_script(self) -> Iterator[None]:
        _held.forget(self._worker)
        try:
            yield
        except BaseException:
            self._own_step = None
            _held.hold(self._worker, self._leave)
            raise
        self._finish()

    def _end(self) -> None:
        if self._leftover.losses.was_refused:
            self._leave()
            return
        if self._own_step is None or self._leftover.stamps() != self._stamps or not self.step:
            self._finish()
            return
        if self.leave_unclaimed is not None:
            self._let_go()
            self.leave_unclaimed(self._own_step)
            return
        try:
            self._own_step()
        except BaseException:
            self._leave()
            raise

    def _leave(self) -> None:
        """After an error in step(), the items go back."""
        _held.forget(self._worker)
        self._leftover.discard()
        self._let_go()

    def _let_go(self) -> None:
        if self._hook is not None:
            self._hook.remove()
        self._release(self._step.ticket is None and self._leftover.has_values())

    def _finish(self) -> None:
        step = self.step
        self._let_go()
        if step is not None:
            if step.ticket is None and self._push_with_rest and self._leftover.has_values():
                self._push_with_rest()
            ticket = step.ticket or step.push()
            ticket._settle(self._timeout)
            is_open = not self._loop._is_done()
            if is_open and ticket.state == "dropped" and self.step is not None:
                self._leftover.discard()
                raise StepDropped(
                    "the worker was declared dead between the end of its loop over a pass and the "
                    "step on the last batches, so those are not trained: loop over that pass again"
                )
        self._end_loop()
