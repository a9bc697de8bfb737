"""Adds a step's gradients up, each with the weight of its examples."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch.loop.gradient_sum import Sum
from paceline.torch.loop.rig import Rig
from paceline.torch.loop.wrapped import has_pre_hooks


@dataclass
class _Piece:
    """The examples whose gradient is in .grad: a batch, a micro-batch or a part of one."""

    examples: int | None
    is_told: bool = False  # By optimizer.backward(), which may also say 0.
    losses: list[tuple[Tensor, float]] = field(default_factory=list)


class Tally:
    """The script has divided each loss by `accumulate`. A set of micro-batches is one batch."""

    def __init__(self, rig: Rig, accumulate: int, has_micro_batches: bool) -> None:
        self._rig, self._accumulate, self._has_micro_batches = rig, accumulate, has_micro_batches
        self.sum = self._before_batch = Sum()
        self._piece = _Piece(None)
        self._unchanged: set[str] = set()  # Gradients of the batches that had no step().
        self._unwritten: set[str] = set()  # Those of them that nothing had written to in place.
        self._stepped: Sum | None = None  # The sum before the batches that wait for a step().
        self._is_shown = False  # The whole sum is in .grad.
        self._has_empty_piece = False  # In this batch: one that was skipped, or had no examples.

    @property
    def batch_has_gradient(self) -> bool:
        return self.sum is not self._before_batch or self._rig.gradients.has_any()

    @property
    def batch_is_used(self) -> bool:
        return self._has_empty_piece or self.batch_has_gradient

    @property
    def piece_is_used(self) -> bool:
        return self._piece.is_told or self._rig.gradients.has_any()

    def begin_batch(self) -> None:
        self._before_batch, self._has_empty_piece = self.sum, False

    def begin_piece(self, examples: int | None) -> None:
        self._piece = _Piece(examples)
        self._rig.mirror.batch = object()
        self._rig.scaler.reset()

    def backward(
        self, loss: Tensor, examples: int, new_examples: bool | None, **options: Any
    ) -> None:
        is_again = self._piece.is_told and self._rig.gradients.has_any()
        if is_again and new_examples is None:
            raise InvalidArgument(
                "optimizer.backward() was called twice for one batch. For a second loss on the "
                "same examples, add the losses or pass new_examples=False. For a further part of "
                "the batch, pass new_examples=True"
            )
        if is_again and new_examples:
            self.take()
        if new_examples or not is_again:
            self._piece = _Piece(examples, is_told=True)
        self._has_empty_piece |= not examples
        if examples:
            torch.autograd.backward(loss, **options)
            self._piece.losses.append((loss.detach(), self._factor() / self._rig.scaler.scale))

    def take(self) -> None:
        """Moves .grad into the sum."""
        gradients = self._rig.gradients
        if self._is_shown:
            self.sum = self.sum.with_only(*gradients.take(), self._divisor())
            return
        self._follow_clearing()
        if gradients.has_any():
            self._add_piece()
        self._mark_waiting()

    @contextmanager
    def showing_sum(self) -> Iterator[None]:
        """Step hooks see the gradient of the whole step, and take() gets what they leave of it."""
        if self.sum.weight:
            self.take()
            self._rig.gradients.put(*self.sum.divided(self._divisor()))
            self._is_shown = True
        try:
            yield
        finally:
            if self._is_shown:
                self._is_shown = False
                self._rig.gradients.clear()

    def _add_piece(self) -> None:
        rig, piece = self._rig, self._piece
        if self._has_micro_batches and rig.averages and not piece.is_told:
            raise InvalidArgument(
                "with micro_batches, a step's parts are averaged however many there are. Give each "
                "part's mean loss, undivided, to optimizer.backward(loss, examples). To keep "
                "`(loss / k).backward()`, write steps(..., accumulate=k)"
            )
        has_overflowed = not rig.scaler.unscale() or self.sum.has_overflowed
        untrained = rig.gradients.untrained() if has_pre_hooks(rig.inner) else {}
        total = self.sum.plus(*rig.gradients.take(), piece.examples, self._factor())
        total = total.plus_untrained(untrained, self._factor())
        losses = [*total.losses, *piece.losses]
        self.sum = total._replace(losses=losses, has_overflowed=has_overflowed)
        rig.scaler.forget_gradient()

    def note_unstepped(self) -> None:
        self._unchanged |= self._rig.gradients.as_made()
        self._unwritten |= self._rig.gradients.never_written()
        if self._stepped is None:
            self._stepped = self._before_batch

    def note_step(self) -> None:
        self._require_changed_alike()
        self._follow_clearing()
        self._stepped = None

    def _require_changed_alike(self) -> None:
        """A change that comes only with step() was meant for the whole group's gradient.

        It cannot be made there, since a short last group is pushed without a step().
        """
        if self._stepped is None and not self._unchanged:
            return
        gradients = self._rig.gradients
        dense, rows = self._before_batch.since(self._stepped or self._before_batch)
        cleared = gradients.cleared()
        is_begun_again = cleared >= {*dense, *(it.table for it in rows)}
        changed = self._unchanged & gradients.touched()
        changed |= self._unwritten & gradients.written_copies()
        if changed := changed - cleared if is_begun_again else changed | self._dropped():
            raise InvalidArgument(
                f"the gradient of {min(changed)} was changed or dropped before step(), but .grad "
                "has only the last batch of the group. Make the change on every batch, and call "
                "step() on each. To clip the group's gradient, pass Optimizer(..., clip_norm=X)"
            )

    def note_overflow(self) -> None:
        self.sum = self.sum._replace(has_overflowed=True)

    def drop_piece(self, keeps_weight: bool = False) -> None:
        """Its weight is kept for what it has done to the statistics, if that is kept."""
        self._follow_clearing()
        examples, total = self._piece.examples, self.sum
        if keeps_weight and (examples is not None or self._rig.gradients.has_any()):
            is_counted = total.is_counted or examples is not None
            self.sum = total._replace(weight=total.weight + (examples or 1), is_counted=is_counted)
        self._rig.gradients.clear()
        self._piece, self._has_empty_piece = _Piece(None), True
        self._mark_waiting()

    def drop_batch(self) -> None:
        self.drop_piece()
        self.sum, self._has_empty_piece = self._before_batch, False

    def _follow_clearing(self) -> None:
        """As in PyTorch, to clear .grad drops all batches since the script's last step()."""
        if self._stepped is not None and (cleared := self._dropped()):
            is_same = self.sum is self._before_batch
            self._before_batch = self._before_batch.back_to(self._stepped, cleared)
            self.sum = self._before_batch if is_same else self.sum.back_to(self._stepped, cleared)

    def _dropped(self) -> set[str]:
        """To zero a sum of zeros changes nothing, as when a mask does that on every batch."""
        gradients = self._rig.gradients
        return gradients.cleared() - {it for it in gradients.zeroed() if self.sum.is_zero(it)}

    def _mark_waiting(self) -> None:
        if self._stepped is not None:
            self._rig.gradients.mark(*self.sum.since(self._stepped))

    def _divisor(self) -> int:
        return self.sum.weight if self._rig.averages else 1

    def _factor(self) -> float:
        """From the script's loss to the sum over its examples."""
        return (self._piece.examples or 1) * self._accumulate if self._rig.averages else 1
