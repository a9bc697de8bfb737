"""Scores against a running job."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from torch import nn

import paceline
from paceline import _convert
from paceline.torch._calls import Calls, parts_of
from paceline.torch._mirror import Mirror
from paceline.torch._stored import Stored
from paceline.torch._watch import Watch


class Scorer:
    """What attach gives. The model stays attached without it."""

    def __init__(self, mirror: Mirror, watch: Watch) -> None:
        self.skipped = watch.skipped
        mirror.check_version = watch.require_same_model
        self._mirror, self._calls = mirror, Calls(self._begin_call, mirror.end_call)
        mirror.keep_hooks(self._calls.watch(mirror.model, parts_of(mirror.model)))

    def refresh(self, timeout: float | None = None) -> None:
        """Loads the newest version. Calling the model itself does so too."""
        with self._calls.block():
            self._mirror.refresh(timeout)

    @contextmanager
    def snapshot(self, timeout: float | None = None) -> Iterator[None]:
        """Keeps the model at one version until the block ends, which also spares reads."""
        calls = self._calls
        with calls.block(), self._mirror.frozen(timeout), calls.with_guests(awaits_them=True):
            yield

    def _begin_call(self, of: object, is_alone: bool) -> bool:
        """Threads take turns, since a call may overwrite the parameters."""
        if is_alone and isinstance(of, nn.Module):
            self._mirror.follow()
        return is_alone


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
    watch = Watch(model, Stored.in_job(observer), names or {}, strict)
    return Scorer(Mirror(model, watch.inventory, observer, follows_calls=True), watch)
