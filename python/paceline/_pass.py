"""A pass over numbered items, and the fingerprint of their data."""

import ctypes
import hashlib
import os
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from paceline import _convert, _native
from paceline._errors import InvalidArgument

NativePass = tuple[_native.Pass, _native.PassOptions]

_BLOCK_BYTES = 1 << 20


@dataclass(frozen=True)
class Pass:
    """One pass over items 0 to `items` - 1, shared out among all workers that give the same name.

    Each item is saved exactly once, though workers lag, die and restart. A batch has at most
    `batch` items. A worker claims `chunk` consecutive items at a time; 0 means one step's worth.

    The job remembers a finished pass. `fingerprint` is any text that names the data: a restarted or
    late worker then skips the pass, and other data under its name is an error. With none, a pass
    that was finished before this worker connected is refused.

    With a seed as `shuffle`, the items come in that seed's order.
    With `drop_last`, the items that are left after the last whole batch are skipped.
    A pass can be the `batch_sampler` of a DataLoader that is given to steps().

    paceline.torch refuses a pass that another run has begun or finished, unless `if_begun` says to
    "continue" it, or to train all of it "again". Worker.steps has no runs, and always continues.
    """

    name: str
    items: int
    batch: int
    chunk: int = 0
    fingerprint: str | bytes | None = field(default=None, kw_only=True)
    shuffle: int | None = field(default=None, kw_only=True)
    drop_last: bool = field(default=False, kw_only=True)
    if_begun: Literal["continue", "again"] | None = field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        if self.if_begun not in (None, "continue", "again"):
            raise InvalidArgument(f"if_begun must be 'continue' or 'again', not {self.if_begun!r}")

    def __iter__(self) -> Iterator[list[int]]:
        raise InvalidArgument(
            "only steps() can hand out a pass: loop over steps(the_pass), or over "
            "steps(DataLoader(dataset, batch_sampler=the_pass))"
        )


class PassCount(NamedTuple):
    """Where a pass stands, by what all workers have saved."""

    items: int
    saved: int  # Of those.
    examples: int  # Only over files, whose items may be bytes.
    steps: int  # Releases before 0.10.0 counted none.


def check_seed(shuffle: int | None) -> None:
    if isinstance(shuffle, bool):
        raise InvalidArgument(f"shuffle takes a seed or None, not {shuffle}")
    if shuffle is not None:
        _convert.count("shuffle", shuffle)


def describe_pass(shared: Pass, per_step: int, ahead: int) -> NativePass:
    """A step takes `per_step` batches, and the worker holds `ahead` more."""
    batch = _convert.count("batch", shared.batch, bits=32)
    options = _native.PassOptions(ahead=ahead * batch)
    if (mark := shared.fingerprint) is not None:
        if not isinstance(mark, str | bytes) or not mark:
            raise InvalidArgument(
                f"a fingerprint must be text or bytes, and not empty, not {type(mark).__name__}: "
                "paceline.fingerprint(data) makes one"
            )
        encoded = mark.encode() if isinstance(mark, str) else mark
        options.fingerprint, options.fingerprint_size = encoded, len(encoded)
    check_seed(shared.shuffle)
    if shared.shuffle is not None:
        options.shuffle = ctypes.pointer(ctypes.c_uint64(shared.shuffle))
    shape = _native.Pass(
        _convert.text("a pass's name", shared.name),
        _convert.count("items", shared.items, bits=63),
        batch * per_step,
        _convert.count("chunk", shared.chunk),
    )
    return shape, options


def fingerprint(*data: ArrayLike | os.PathLike[str]) -> str:
    """A hash for Pass(fingerprint=...) of arrays or tensors, and of files given as Paths."""
    whole = hashlib.sha256()
    for part in data:
        whole.update(_hash_file(part) if isinstance(part, os.PathLike) else _hash_array(part))
    return whole.hexdigest()[:32]


def _hash_file(path: os.PathLike[str]) -> bytes:
    digest = hashlib.sha256()
    with Path(_convert.local_path(path)).open("rb") as file:
        while block := file.read(_BLOCK_BYTES):
            digest.update(block)
    return digest.digest()


def _hash_array(given: ArrayLike) -> bytes:
    if isinstance(given, str):
        raise InvalidArgument(
            f"write Path({given!r}) to hash that file, or give Pass the text as it is"
        )
    array = np.asarray(_on_host(given))
    if array.dtype.hasobject:
        raise InvalidArgument("a fingerprint takes arrays of numbers or text, not of objects")
    digest = hashlib.sha256(f"{array.dtype.str}{array.shape}".encode())
    digest.update(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)
    return digest.digest()


def _on_host(given: Any) -> Any:
    """NumPy takes no tensor that is on a device, has a gradient, or is of a type that it lacks."""
    if (torch := sys.modules.get("torch")) is None:
        return given
    if isinstance(given, list | tuple) and any(
        issubclass(it, torch.Tensor | list | tuple) for it in set(map(type, given))
    ):
        return [_on_host(it) for it in given]
    if not isinstance(given, torch.Tensor):
        return given
    if given.layout != torch.strided or given.is_nested or given.is_meta:
        raise InvalidArgument(
            "a fingerprint takes only dense tensors that hold values. Give a sparse or nested "
            "one's parts, as in fingerprint(it.indices(), it.values())"
        )
    is_narrow = given.is_floating_point() and given.itemsize < 4 and given.dtype != torch.float16
    return (given.float() if is_narrow else given).numpy(force=True)
