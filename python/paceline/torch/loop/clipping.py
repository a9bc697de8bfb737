"""Which steps are clipped when the script does not say. See journal/default-clip.md."""

from typing import Literal

from paceline import Worker, _convert

ClipNorm = _convert.ClipNorm | Literal["default"]

_LARGE_CLOCK = 65_536  # Examples.


def default_clip(has_shampoo: bool, worker: Worker, examples: int) -> _convert.ClipNorm:
    """Without a clip, Shampoo's loss spikes once a clock's gradient has little noise.

    In a small clock the clip would do harm: it holds back just the steps that saw a rare label.
    A lone worker, and PyTorch's own optimizers, must give the result of one process.
    """
    if not has_shampoo:
        return None
    workers = worker.live_workers
    return "auto" if workers > 1 and workers * examples >= _LARGE_CLOCK else None
