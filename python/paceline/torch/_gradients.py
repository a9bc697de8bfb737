"""The gradients of the parameters and rows that an optimizer trains."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, cast

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch._clipping import ClipWatch, unwatched
from paceline.torch._intercept import own_hook, unintercepted
from paceline.torch._placeholder import Placeholder
from paceline.torch._row_gradients import Part
from paceline.torch._stand_in import StandIn
from paceline.torch._transfer import joined_on_host


def pack(parts: Sequence[Part], factors: Sequence[float]) -> Packed:
    """A push of each part times its factor."""
    values = joined_on_host([part.values for part in parts], factors)
    return Packed.join([part.ids for part in parts])._replace(values=values)


def weights_in(state: Mapping[str, Any]) -> Packed:
    """A read of those that Gradients.state() has a gradient for."""
    rows = (Packed(tables, counts, keys.numpy()) for tables, counts, keys, _ in state["rows"])
    return Packed.join([Packed.dense(state["dense"]), *rows]).merged()


def _on_host(gradient: Tensor) -> Tensor:
    return gradient.detach().to("cpu", copy=True)


def _cloned(parts: Sequence[Part]) -> list[Part]:
    return [Part(ids, values.clone()) for ids, values in parts]


class GradientEdits:
    """Tells whether a parameter's gradient is still as the last backward pass left it."""

    def __init__(self, before_backward: Callable[[], None]) -> None:
        self.is_on = False
        self.before_backward = before_backward  # It is called before each gradient is added to.
        self._left: dict[int, tuple[int, int] | None] = {}

    def watch(self, parameters: Iterable[Tensor]) -> None:
        self.is_on = True
        with unintercepted():
            for each in parameters:
                if id(each) not in self._left and each.requires_grad:
                    self._note(each)
                    each.register_hook(own_hook(self._before))  # type: ignore[no-untyped-call]
                    each.register_post_accumulate_grad_hook(own_hook(self._note))  # type: ignore[no-untyped-call]

    def is_edited(self, parameter: Tensor) -> bool:
        """One that was zeroed, and that no backward pass has reached since, is not."""
        stamp = _stamp_of(parameter)
        with unintercepted():
            is_changed = stamp is not None and stamp != self._left.get(id(parameter), stamp)
            return is_changed and is_nonzero(cast(Tensor, parameter.grad))

    def _before(self, _: Tensor) -> None:
        self.before_backward()

    def _note(self, parameter: Tensor) -> None:
        self._left[id(parameter)] = _stamp_of(parameter)


def is_nonzero(gradient: Tensor) -> bool:
    return gradient.layout != torch.strided or bool(unwatched(gradient).any())


def _stamp_of(parameter: Tensor) -> tuple[int, int] | None:
    with unintercepted():
        return None if parameter.grad is None else (id(parameter.grad), parameter.grad._version)


class Gradients:
    def __init__(
        self,
        dense: Mapping[str, Tensor],
        trained: Sequence[StandIn],
        others: Sequence[StandIn],
        placeholder: Placeholder,
    ) -> None:
        self._placeholder = placeholder
        self._dense, self._trained, self._others = dense, trained, others
        self._pushed: list[tuple[Tensor, Tensor, int]] = []
        self._cleared: list[Tensor] = []

    def weights(self) -> list[Tensor]:
        return [*self._dense.values(), *self._trained]

    def tensors(self) -> list[Tensor]:
        rows = [part.values for it in self._trained for part in it.shared.gradients.parts]
        return [*self._of_parameters().values(), *rows]

    def parts(self) -> list[Part]:
        dense = [
            Part(Packed((name,), (0,)), it if it.layout == torch.strided else it.to_dense())
            for name, gradient in self._of_parameters().items()
            for it in [unwatched(gradient)]
        ]
        return dense + [part for it in self._trained for part in it.shared.gradients.parts]

    def saved(self) -> Callable[[], None]:
        """What puts back the gradients as they are now."""
        dense = {name: unwatched(it).clone() for name, it in self._of_parameters().items()}
        rows = [(it.shared.gradients, _cloned(it.shared.gradients.parts)) for it in self._trained]

        def restore() -> None:
            with unintercepted():
                for name, parameter in self._dense.items():
                    parameter.grad = dense[name].clone() if name in dense else None
            for gradients, parts in rows:
                gradients.clear()
                gradients.parts = _cloned(parts)

        return restore

    def state(self) -> dict[str, Any]:
        """As torch.load(weights_only=True) reads it."""
        rows = [
            (list(ids.tables), list(map(int, ids.counts)), torch.tensor(ids.keys), _on_host(values))
            for weight in self._trained
            for ids, values in weight.shared.gradients.parts
        ]
        dense = {name: _on_host(unwatched(it)) for name, it in self._of_parameters().items()}
        return {"dense": dense, "rows": rows}

    def load(self, state: Mapping[str, Any]) -> None:
        """Leaves out what is no longer trained, or has another shape."""
        self.zero(set_to_none=True)
        with unintercepted():
            for name, gradient in state["dense"].items():
                parameter = self._dense.get(name)
                if parameter is not None and parameter.shape == gradient.shape:
                    parameter.grad = gradient.to(parameter) if parameter.requires_grad else None
        for weight in (it for it in self._trained if it.requires_grad):
            dims = weight.tables.dims
            weight.shared.gradients.parts = [
                Part(Packed(tables, counts, keys.numpy()), values.to(weight.device, weight.dtype))
                for tables, counts, keys, values in state["rows"]
                if set(tables) <= dims.keys()
                and len(values) == sum(dims[it] * n for it, n in zip(tables, counts, strict=True))
            ]

    def unscale(self, scale: float) -> None:
        for gradient in self.tensors():
            unwatched(gradient).div_(scale)

    def watch(self, watch: ClipWatch) -> None:
        watch.begin_step(self._dense.values())

    def watch_edits(self, edits: GradientEdits) -> None:
        edits.watch(self._dense.values())
        for weight in self._trained:
            weight.shared.gradients.before_add = edits.before_backward

    def is_edited(self, edits: GradientEdits) -> bool:
        rows = (part.values for it in self._trained for part in it.shared.gradients.parts)
        return any(map(edits.is_edited, self._dense.values())) or any(it._version for it in rows)

    def refuse_clipping(self, watch: ClipWatch) -> None:
        watch.refuse_clipping(weight.shared.gradients.uses for weight in self._trained)

    def note_push(self) -> None:
        """They stay until the next step, for scripts that log them."""
        self._placeholder.remove()
        with unintercepted():
            present = [(each, each.grad) for each in self._dense.values()]
        self._pushed = [(each, grad, grad._version) for each, grad in present if grad is not None]
        for weight in (*self._trained, *self._others):
            weight.shared.gradients.pushed = True

    def clear_pushed(self, expects_clearing: bool) -> None:
        """What the script has zeroed or added to since stays."""
        with unintercepted():
            left = [
                (parameter, gradient)
                for parameter, gradient, version in self._pushed
                if parameter.grad is gradient and gradient._version == version
            ]
            if self._pushed or not self._placeholder.is_there():  # Else the step was skipped.
                self._cleared, self._pushed = [parameter for parameter, _ in left], []
            for parameter, _ in left:
                parameter.grad = None
            holders = [it for it in left if it[0].requires_grad and it[1].layout == torch.strided]
            holders.sort(key=lambda it: it[1].numel())
            nonzero = next((it for it in holders if expects_clearing and is_nonzero(it[1])), None)
            if holders:
                self._placeholder.put_in(*nonzero or holders[0], nonzero is not None)
            expects_clearing &= nonzero is None
        for weight in self._trained:
            weight.shared.gradients.clear_pushed(expects_clearing)
        for weight in self._others:
            weight.shared.gradients.clear_pushed(expects_clearing=False)

    def require_cleared(self) -> None:
        rows = (weight.shared.gradients for weight in self._trained)
        if self._placeholder.was_added_to() or any(it.is_uncleared and it.parts for it in rows):
            raise InvalidArgument(
                "the script has not cleared its gradients since the last step(), so PyTorch would "
                "step on those again, which the servers do not. Call optimizer.zero_grad() after "
                "each step(), or before the next backward()"
            )

    def remove_placeholder(self) -> None:
        """If the script has zeroed it, it would have zeroed all that the loop had cleared."""
        was_zeroed = self._placeholder.was_zeroed()
        self._placeholder.remove()
        with unintercepted():
            for parameter in self._cleared if was_zeroed else ():
                if parameter.grad is None:
                    parameter.grad = torch.zeros_like(parameter)

    def zero(self, set_to_none: bool) -> None:
        self._placeholder.remove()
        with unintercepted():
            # A zero gradient, unlike none, lets momentum and weight decay go on.
            for parameter in () if set_to_none else self._cleared:
                parameter.grad = torch.zeros_like(parameter)
            for parameter in self._dense.values():
                if set_to_none:
                    parameter.grad = None
                elif parameter.grad is not None:
                    parameter.grad = parameter.grad.detach().zero_()
        self._cleared = []
        for weight in self._trained:
            weight.shared.gradients.clear()

    def _of_parameters(self) -> dict[str, Tensor]:
        is_empty = self._placeholder.is_empty
        with unintercepted():
            present = ((name, it.grad) for name, it in self._dense.items())
            return {name: it for name, it in present if it is not None and not is_empty(it)}
