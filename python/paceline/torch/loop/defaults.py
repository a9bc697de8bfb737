"""What a script gets where it does not say."""

from typing import Literal

from paceline import Worker, _convert
from paceline._errors import InvalidArgument

ClipNorm = _convert.ClipNorm | Literal["default"]

_BITS: _convert.Bits = "auto"  # See journal/exact-reads.md.
_LARGE_CLOCK = 65_536  # Examples. See journal/default-clip.md.


def shortcuts(
    exact: bool, preview: bool | None, bits: _convert.Bits | None, bf16: bool
) -> tuple[bool, _convert.Bits]:
    """Whether steps ask for previews, and their bits. Early rows come only with previews."""
    if bits is not None:
        _convert.bits(bits)
    if not exact:
        return preview is None or preview, bits or _BITS
    if preview or bits not in (None, 32) or bf16:
        raise InvalidArgument(
            "exact=True allows no previews and no rounding: leave out preview=, bits= and bf16=. "
            "To turn off only one of the two, write preview=False or bits=32 in its place"
        )
    return False, 32


def default_clip(has_shampoo: bool, worker: Worker, examples: int) -> _convert.ClipNorm:
    """Without a clip, Shampoo's loss spikes once a clock's gradient has little noise.

    A lone worker, and PyTorch's own optimizers, must give the result of one process.
    """
    if not has_shampoo:
        return None
    workers = worker.live_workers
    return "auto" if workers > 1 and workers * examples >= _LARGE_CLOCK else None
