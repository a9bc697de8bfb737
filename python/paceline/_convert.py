"""Turns arguments into what the C API takes. The library judges their values."""

import math
import numbers
import operator
import os
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from paceline import _native
from paceline._errors import InvalidArgument

JobPath = str | os.PathLike[str]
Bits = Literal[2, 4, 8, 16, 32, "auto"]
ClipNorm = float | Literal["auto"] | None
_FLOAT32 = np.dtype(np.float32)


def local_path(path: JobPath) -> str:
    """The path as text. Refuses a URL, also one that pathlib has turned into `s3:/bucket`."""
    encoded = os.fsencode(path)
    if b"\0" in encoded:
        raise InvalidArgument("a path cannot hold a NUL character")
    _native.call("check_path", encoded)
    return os.fsdecode(encoded)


def job_path(job: JobPath | None) -> str:
    path = os.environ.get("PACELINE_JOB") if job is None else job
    if not path:
        raise InvalidArgument("name a job: pass its folder or job file, or set PACELINE_JOB")
    return os.path.abspath(local_path(path))


def text(what: str, value: object) -> bytes:
    if not isinstance(value, str) or "\0" in value:
        raise InvalidArgument(f"{what} must be a string with no NUL character, not {value!r}")
    try:
        return value.encode()
    except UnicodeEncodeError:
        raise InvalidArgument(f"{what} must be valid UTF-8, not {value!r}") from None


def count(what: str, value: Any, bits: int = 64) -> int:
    """ctypes would wrap a number that does not fit."""
    try:
        number = operator.index(value)
    except TypeError:
        number = -1
    if not 0 <= number < 2**bits:
        raise InvalidArgument(f"{what} must be an integer from 0 to 2^{bits} - 1, not {value!r}")
    return number


def real(what: str, value: object) -> float:
    if not isinstance(value, numbers.Real):
        raise InvalidArgument(f"{what} must be a number, not {value!r}")
    return float(value)


def bits(value: Bits) -> int:
    """The library takes 0 for automatic."""
    if not isinstance(value, numbers.Real | str) or value not in (2, 4, 8, 16, 32, "auto"):
        raise InvalidArgument(f'bits must be 2, 4, 8, 16, 32 or "auto", not {value!r}')
    return 0 if value == "auto" else int(value)


def examples(value: int | None) -> int:
    """The library takes 0 for none, and PACELINE_ZERO_EXAMPLES for 0."""
    return 0 if value is None else count("examples", value, bits=63) or 2**64 - 1


def lr_scale(value: float) -> float:
    """The library takes PACELINE_ZERO_SCALE for 0."""
    return real("lr_scale", value) or -1e-300


def clip_norm(value: ClipNorm) -> float:
    """The library takes 0 for none, and -1 for automatic."""
    if value is None:
        return 0
    if isinstance(value, str) and value == "auto":
        return -1
    if isinstance(value, bool) or not isinstance(value, numbers.Real) or not 0 < value < math.inf:
        raise InvalidArgument(f'clip_norm must be a positive number, "auto" or None, not {value!r}')
    return float(value)


def seconds(timeout: float | None) -> float:
    return math.inf if timeout is None else real("timeout", timeout)


def _array(what: str, table: str, given: ArrayLike) -> NDArray[Any]:
    try:
        return np.asarray(given, order="C")
    except (ValueError, TypeError, RuntimeError) as error:  # Ragged, or a tensor with a gradient.
        raise InvalidArgument(f"the {what} of table '{table}' make no array: {error}") from error


def keys(table: str, given: ArrayLike | None) -> NDArray[np.uint64]:
    """Copies nothing if given contiguous 64-bit integers. A negative id is the same 64 bits."""
    if given is None:
        raise InvalidArgument(f"table '{table}' is sparse, so it needs keys")
    array = _array("keys", table, given)
    if array.dtype.kind == "i":
        return np.asarray(array, np.int64, order="C").view(np.uint64)
    if array.dtype.kind == "u" or array.size == 0:
        return np.asarray(array, np.uint64, order="C")
    # NumPy turns a list that fits neither int64 nor uint64 into floats, which lose bits.
    exact = np.asarray(given, dtype=object)
    for key in exact.flat:
        if (
            isinstance(key, bool)
            or not isinstance(key, numbers.Integral)
            or not -(2**63) <= int(key) < 2**64
        ):
            raise InvalidArgument(
                f"the keys of table '{table}' must be 64-bit integers, not {key!r}"
            )
    return np.array([int(key) % 2**64 for key in exact.flat], np.uint64).reshape(exact.shape)


def values(table: str, given: ArrayLike) -> NDArray[np.float32]:
    """Copies nothing if given contiguous, aligned float32."""
    array = _array("values", table, given)
    if array.dtype == _FLOAT32 and array.flags.aligned:
        return array
    if array.dtype.kind not in "fiub":
        raise InvalidArgument(
            f"the values of table '{table}' must be real numbers, not {array.dtype}"
        )
    with np.errstate(over="ignore"):  # The library refuses the infinities that result.
        return array.astype(_FLOAT32)
