"""A step() that comes before its batch's backward() must not save that batch's items."""

from collections.abc import Callable

from paceline._pass_loop import PassLoop
from paceline.torch._look_ahead import recorded_by_autograd


class EarlyStep:
    """It puts them back, and the loop's next step takes them again, with their gradient."""

    def __init__(self) -> None:
        self._recorded: int | None = None  # As the batch in hand was handed out.
        self._follows_use = False  # Of autograd, by the batch before, in the same step.
        self._items: list[list[int]] | None = None

    @property
    def has_put_back(self) -> bool:
        return self._items is not None

    def begin_batch(self, opens_step: bool) -> None:
        self._recorded = recorded_by_autograd()
        self._follows_use &= not opens_step

    def end_batch(self, was_pushed: bool) -> None:
        self._follows_use = self._recorded != recorded_by_autograd()
        self._recorded = None
        if not was_pushed:
            self._items = None

    def has_used_batch(self) -> bool:
        return self._recorded not in (None, recorded_by_autograd())

    def put_back(self, loop: PassLoop, has_gradient: Callable[[], bool]) -> bool:
        """Before a push. Returns whether it has left the batch in hand out of that.

        A script may make its gradients without autograd, whose silence alone says nothing.
        """
        if self.has_put_back or self._recorded != recorded_by_autograd():
            return False
        return (self._follows_use or not has_gradient()) and self.carry_over(loop)

    def carry_over(self, loop: PassLoop) -> bool:
        """Leaves the batch in hand for the next step, if that can be done."""
        if loop._put_back():
            self._items = loop._items_in_hand()
        return self.has_put_back

    def is_back(self, loop: PassLoop) -> bool:
        """Whether the loop's new step has those items. If not, they will be handed out again."""
        items, self._items, self._recorded = self._items, None, None
        return items is not None and loop._take_again(items)

    def forget(self) -> None:
        self._items = self._recorded = None
