"""Readies the script's own optimizers, whose parameter groups the wrapper shares."""

from collections.abc import Callable, Iterable, Sequence
from contextvars import ContextVar
from functools import partial
from typing import Any

import torch
from torch.optim.optimizer import _global_optimizer_pre_hooks

from paceline._errors import Error, InvalidArgument
from paceline.torch.loop.torchrec import is_wrapper, stop_steps_in_backward, with_parts

_in_wrappers_step = ContextVar("in_wrappers_step", default=False)


def listed(optimizer: Any) -> tuple[list[torch.optim.Optimizer], list[torch.optim.Optimizer]]:
    """Those that do the work, and TorchRec's wrappers of them. A scheduler may be of any."""
    given = optimizer if isinstance(optimizer, Iterable) else [optimizer]
    every = [each for outer in given for each in with_parts(outer)]
    inner = [each for each in every if not is_wrapper(each)]
    if not inner or not all(isinstance(each, torch.optim.Optimizer) for each in inner):
        raise InvalidArgument("Optimizer wraps one optimizer of torch.optim, or a list of them")
    return inner, list(filter(is_wrapper, every))


def _refuse(*_: object) -> None:
    if not _in_wrappers_step.get():
        raise Error("call step() on the paceline.torch.Optimizer, not on the optimizer in it")


def take_over(inner: torch.optim.Optimizer) -> None:
    stop_steps_in_backward(inner)
    inner.register_step_pre_hook(_refuse)
    vars(inner)["_opt_called"] = True  # Schedulers warn without it.


def is_taken_over(value: Any) -> bool:
    is_optimizer = isinstance(value, torch.optim.Optimizer)
    return is_optimizer and _refuse in getattr(value, "_optimizer_step_pre_hooks", {}).values()


def has_pre_hooks(inner: Sequence[torch.optim.Optimizer]) -> bool:
    own = (hook for each in inner for hook in each._optimizer_step_pre_hooks.values())
    return bool(_global_optimizer_pre_hooks) or any(hook is not _refuse for hook in own)


def within_hooks(inner: Sequence[torch.optim.Optimizer], push: Callable[[], None]) -> None:
    """Runs it as if it were the step of each of these, the first one outermost."""

    def within(owner: torch.optim.Optimizer, call: Callable[[], None]) -> Callable[[], None]:
        return partial(owner.profile_hook_step(lambda *_, **__: call()), owner)

    for each in reversed(inner):
        push = within(each, push)
    token = _in_wrappers_step.set(True)
    try:
        push()
    finally:
        _in_wrappers_step.reset(token)
