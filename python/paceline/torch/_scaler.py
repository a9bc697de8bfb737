"""Tells a GradScaler of another worker's overflow, which under DDP it would see for itself."""

import inspect
from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch.amp.grad_scaler import GradScaler


def report_overflow(optimizer: torch.optim.Optimizer) -> None:
    """To the GradScaler whose step() is under way. An optimizer is never told which that is."""
    frame = inspect.currentframe()
    while frame is not None:
        if frame.f_code is GradScaler.step.__code__ and frame.f_locals["optimizer"] is optimizer:
            for found in frame.f_locals["self"]._found_inf_per_device(optimizer).values():
                found.fill_(1)
            return
        frame = frame.f_back


@contextmanager
def unscaled_after_error(optimizer: torch.optim.Optimizer) -> Iterator[None]:
    """A GradScaler then leaves its attributes, and would multiply its next scale into them."""
    try:
        yield
    except BaseException:
        for name in ("found_inf", "grad_scale"):
            vars(optimizer).pop(name, None)
        raise
