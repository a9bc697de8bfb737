"""Tells an accumulation that is under way from a gradient that the script has rejected."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager


class Accumulation:
    """Either is left in the model without a step(). They differ in what the script does next.

    One that accumulates adds the next batch's gradient to it. One that rejects clears it first.
    """

    def __init__(self, has_values: Callable[[], bool]) -> None:
        self.steps = 0  # That the script has made in loops.
        self._has_values = has_values
        self._batches = 0  # In the gradient, before the batch in hand.
        self._longest = 0  # Of the gradients that the script has stepped on.
        self._taken = (
            0  # Batches that the loop has stepped on or discarded. The script counts them.
        )
        self._longest_counted = 0  # With those.
        self._has_added = False  # Ever, one batch's gradient to another's.
        self._began_by_clearing = False  # The gradient's first batch did.
        self._was_cleared = False  # In the batch in hand.
        self._had_backward = False  # Likewise. It is known only while `_batches` is not 0.
        self._steps_before_loop = 0
        self._rejections = 0  # Gradients that the script has cleared unstepped, in this loop.
        self.has_cleared_first = False  # In this loop, before any step().

    def begin_loop(self) -> None:
        self.has_cleared_first = False
        self._steps_before_loop, self._rejections = self.steps, 0

    def begin_batch(self) -> None:
        self._was_cleared = self._had_backward = False

    def note_clearing(self) -> None:
        self._rejections += self._batches > 0
        self.has_cleared_first |= not self.has_stepped_in_loop()
        self._batches, self._taken, self._was_cleared = 0, 0, True

    def note_discard(self) -> None:
        self._batches, self._taken = 0, self._taken + self._batches

    def before_backward(self) -> None:
        """It sees model.zero_grad() and the like by their result."""
        if self._batches and not self._had_backward and not self._has_values():
            self.note_clearing()
        self._had_backward = True

    def note_unstepped(self) -> int:
        """Returns how many batches the gradient now has."""
        if not self._batches:
            self._batches, self._began_by_clearing = 1, self._was_cleared
        elif self._had_backward:
            self._batches, self._has_added = self._batches + 1, True
        return self._batches

    def note_step(self) -> None:
        self._longest = max(self._longest, self.note_unstepped())
        self._longest_counted = max(self._longest_counted, self._taken + self._batches)
        self._batches = self._taken = 0
        self.steps += 1

    @contextmanager
    def own_step(self) -> Iterator[None]:
        """The loop's own step() says nothing of the script."""
        before = self.steps, self._longest, self._longest_counted, self._taken + self._batches
        try:
            yield
        finally:
            self.steps, self._longest, self._longest_counted, self._taken = before
            self._batches = 0

    def has_stepped_in_loop(self) -> bool:
        return self.steps > self._steps_before_loop

    def is_too_long(self) -> bool:
        """The loop has made no step(), though it is past any length that the script steps on."""
        if self.has_stepped_in_loop() or (self.steps == 1 and self._taken):
            return False  # A script that counts from 0 makes its first step on one batch.
        return self._batches > self._longest_counted > 0

    def is_out_of_character(self) -> bool:
        """The script would have stepped twice on so many batches."""
        return self.is_too_long() and self.steps > 1 and self._batches >= 2 * self._longest_counted

    def is_rejected(self) -> bool:
        """The script steps on as many batches as the gradient has, and has not on these."""
        if self._rejections > 1 and self.steps == self._steps_before_loop:
            return True
        if self._has_added:
            return self._began_by_clearing and self._batches == self._longest
        return self._began_by_clearing or self.steps > 1
