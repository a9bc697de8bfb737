"""Views of a table that carry its gradient, and were taken while it was in this process."""

from typing import Any

from torch import Tensor

from paceline.torch._intercept import (
    SHAPE_QUERIES,
    is_metadata,
    name_of,
    substitute,
    uncompiled,
    unintercepted,
)


class TrackedView(Tensor):
    """It is taken from the weight again for each use."""

    _weight: Tensor
    _layout: tuple[Any, Any, int]

    @staticmethod
    def take_over(view: Tensor, weight: Tensor, first: int) -> None:
        vars(view).update(_weight=weight, _layout=(view.shape, view.stride(), first))
        view.__class__ = TrackedView

    @classmethod
    @uncompiled
    def __torch_function__(
        cls, function: Any, _: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if is_metadata(name := name_of(function)) or name in SHAPE_QUERIES:
            with unintercepted():
                return function(*args, **kwargs or {})
        args, kwargs = substitute((args, kwargs or {}), _taken_again)
        return function(*args, **kwargs)

    def __reduce_ex__(self, protocol: Any) -> Any:
        plain: Any = _taken_again(self)
        return plain.__reduce_ex__(protocol)


def _taken_again(view: Tensor) -> Tensor:
    return view._weight.as_strided(*view._layout) if isinstance(view, TrackedView) else view
