"""Tidies up after a GradScaler whose step() has raised."""

from collections.abc import Iterator
from contextlib import contextmanager

import torch


@contextmanager
def unscaled_after_error(optimizer: torch.optim.Optimizer) -> Iterator[None]:
    """A GradScaler then leaves its attributes, and would multiply its next scale into them."""
    try:
        yield
    except BaseException:
        for name in ("found_inf", "grad_scale"):
            vars(optimizer).pop(name, None)
        raise
