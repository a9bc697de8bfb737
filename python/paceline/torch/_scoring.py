"""Scores against a running job."""

import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial

import torch
from torch import nn

import paceline
from paceline import _convert
from paceline.torch._mirror import Mirror
from paceline.torch._stored import Stored
from paceline.torch._watch import Watch


class Scorer:
    """What attach gives. The model stays attached without it."""

    def __init__(self, mirror: Mirror, watch: Watch) -> None:
        self.skipped = watch.skipped
        mirror.check_version = watch.require_same_model
        self._mirror, self._lock = mirror, threading.RLock()
        # Threads take turns, since a call may overwrite the parameters.
        before = partial(mirror.model.register_forward_pre_hook, prepend=True)
        mirror.add_hook(before, lambda *_: self._lock.acquire())
        # Another thread may have loaded a version since this one's casts.
        mirror.add_hook(
            mirror.model.register_forward_pre_hook, lambda *_: torch.clear_autocast_cache()
        )
        after = partial(mirror.model.register_forward_hook, always_call=True)
        mirror.add_hook(after, lambda *_: self._lock.release())

    def refresh(self, timeout: float | None = None) -> None:
        """Loads the newest version. Calling the model itself does so too."""
        with self._lock:
            self._mirror.refresh(timeout)

    @contextmanager
    def snapshot(self, timeout: float | None = None) -> Iterator[None]:
        """Keeps the model at one version until the block ends, which also spares reads."""
        with self._lock, self._mirror.frozen(timeout):
            yield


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
