"""The graphs that outlive a batch which has left no gradient."""

import gc
import weakref
from collections.abc import Callable, Collection, Iterable
from functools import partial
from itertools import chain, compress
from typing import Any

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._step import Ticket
from paceline.torch._intercept import unintercepted
from paceline.torch._look_ahead import recorded_by_autograd

_MOST_LET_GO = 8  # Batches that one step takes while the script lets each one's graph go.
_MOST_NAMED = 3


def refusal(saved_passes: Collection[str] = ()) -> InvalidArgument:
    too_late = (
        f". Pass '{name}' has already saved such a batch as skipped: to train it, give the pass a "
        "new name"
        for name in sorted(saved_passes)[:_MOST_NAMED]
    )
    return InvalidArgument(
        "the script has kept a batch's loss, or another result with a graph, for a later "
        "backward(). A batch is saved or repeated with its gradient, so call backward() in each "
        "batch before taking the next, and step() in every k-th: the gradients add up alike. Keep "
        "what you only log or carry over as `it.detach()`, and score under torch.no_grad()"
        + "".join(too_late)
    )


class KeptLosses:
    """Such a batch may be skipped, or its loss may be summed with later ones.

    Only the graph tells: it is either freed, or reached by a backward pass, which is refused.
    But outside a pass, a script may take its next batch between the forward and the backward pass.
    """

    def __init__(self, weights: Callable[[], Iterable[Tensor]]) -> None:
        self.was_refused = False
        self.looks_ahead = False  # In this loop, it has done that.
        self._weights = weights
        self._is_in_pass = False
        self._batch = 0  # The number of the batch in hand.
        self._first = 0  # Autograd's number for the first node of the batch in hand.
        self._marks: list[weakref.ref[_Mark]] = []  # Of the step's batches.
        self._born: Tensor | None = None  # With the batch in hand, once the loop has searched.
        self._step: tuple[str, Ticket] | None = None  # Its pass, if it has one, and its ticket.
        self._living: weakref.WeakKeyDictionary[_Mark, tuple[str, Ticket]] = (
            weakref.WeakKeyDictionary()
        )

    def begin_loop(self, is_pass: bool) -> None:
        self.was_refused, self.looks_ahead, self._born = False, False, None
        self._is_in_pass = is_pass
        self._batch += 1  # No batch of an earlier loop is the one before.

    def begin_step(self, pass_name: str | None, ticket: Ticket) -> None:
        self._marks, self._step = [], None if pass_name is None else (pass_name, ticket)

    def begin_batch(self) -> None:
        self._first = recorded_by_autograd()
        self._batch += 1
        if self._born is not None:
            self._born = torch.empty(0)

    def mark(self) -> None:
        """The batch in hand has ended with no gradient."""
        numbers = range(self._first, recorded_by_autograd())
        if not numbers:
            return
        mark, weights = _Mark(self, self._batch), set(map(id, self._weights()))
        for node in _nodes_of(self._new_tensors(), numbers):
            if _leads_to(weights, node, numbers):
                node.register_prehook(mark)
        self._marks.append(weakref.ref(mark))
        if self._step is not None:
            self._living[mark] = self._step

    def count(self) -> int:
        """The step's batches whose graphs the script still has."""
        return sum(each() is not None for each in self._marks)

    def has_only_the_latest(self) -> bool:
        """Whether the step is long, and the script has let go all graphs before this batch's."""
        is_long = len(self._marks) > _MOST_LET_GO and recorded_by_autograd() > self._first
        return is_long and all(each() is None for each in self._marks[:-1])

    def reach(self, batch: int) -> None:
        """A backward pass has come to that batch's graph."""
        if self._is_in_pass or batch < self._batch - 1:
            self.was_refused = True
            raise refusal({name for name, it in self._living.values() if it._fate() != "dropped"})
        self.looks_ahead = True

    def require_none_refused(self) -> None:
        if self.was_refused:
            raise refusal()

    def _new_tensors(self) -> list[Tensor]:
        """Searching all objects is slow, and the young ones do if one as old as the batch is."""
        young = [] if self._born is None else _young_tensors()
        if any(each is self._born for each in young):
            return young
        self._born = torch.empty(0)
        return [it for it in gc.get_referrers(*_kinds_of(Tensor)) if issubclass(type(it), Tensor)]


class _Mark:
    """A hook, which lives as long as any node that has it."""

    def __init__(self, losses: KeptLosses, batch: int) -> None:
        self._losses, self._batch = weakref.ref(losses), batch

    def __call__(self, _: object) -> None:
        if (losses := self._losses()) is None:
            raise refusal()
        losses.reach(self._batch)


def _young_tensors() -> list[Tensor]:
    """One call of list() does it all, since a thread cannot finish a tuple that another holds."""
    objects: list[Any] = []
    fill: Iterable[Any] = filter(None, map(objects.extend, map(gc.get_objects, (0, 1))))
    are_tensors = map(partial(type.__subclasscheck__, Tensor), map(type, objects))
    let_go: Iterable[Any] = iter(objects.clear, None)
    return list(chain(fill, compress(objects, are_tensors), let_go))


def _kinds_of(kind: type) -> list[type]:
    return [kind, *chain.from_iterable(map(_kinds_of, type.__subclasses__(kind)))]


def _nodes_of(tensors: list[Tensor], numbers: range) -> list[Any]:
    with unintercepted():
        nodes = list(map(_node_of, tensors))
    return [it for it in nodes if it is not None and it._sequence_nr() in numbers]


def _node_of(tensor: Tensor) -> Any:
    """A view gets a new node whenever its base is written to, so the base stands for it."""
    try:
        return (tensor if tensor._base is None else tensor._base).grad_fn
    except RuntimeError:  # The garbage collector has emptied it, and still lists it.
        return None


def _leads_to(weights: Collection[int], node: Any, numbers: range) -> bool:
    """Other models and other threads have graphs too."""
    waiting, seen = [node], {node}
    while waiting:
        for each, _ in waiting.pop().next_functions:
            if id(getattr(each, "variable", None)) in weights:
                return True
            if each is not None and each not in seen and each._sequence_nr() in numbers:
                seen.add(each)
                waiting.append(each)
    return False
