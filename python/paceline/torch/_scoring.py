"""Scores against a running job."""

from collections.abc import Mapping
from contextlib import AbstractContextManager

from torch import nn

import paceline
from paceline import _convert
from paceline.torch._inventory import shapes_of, take_inventory
from paceline.torch._mirror import Mirror


class Scorer:
    """What attach gives. The model stays attached without it."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror

    def refresh(self, timeout: float | None = None) -> None:
        """Loads the newest version. Calling the model itself does so too."""
        self._mirror.refresh(timeout)

    def snapshot(self, timeout: float | None = None) -> AbstractContextManager[None]:
        """Keeps the model at one version until the block ends, which also spares reads."""
        return self._mirror.frozen(timeout)


def attach(
    model: nn.Module,
    job: _convert.JobPath | None = None,
    *,
    strict: bool = True,
    names: Mapping[str, str] | None = None,
) -> Scorer:
    """Lets a model score against a running job, as an observer: nobody waits for it.

    Each call of the model uses the newest version, for parameters, buffers and rows alike. `job` is
    as for connect, and `strict` and `names` are as for load.
    """
    observer = paceline.observe(job)
    stored = shapes_of(observer.tables())
    inventory = take_inventory(model, stored, names or {})
    inventory.require_stored(stored, "the job", strict)
    return Scorer(Mirror(model, inventory, observer, _convert.job_path(job), follows_calls=True))
