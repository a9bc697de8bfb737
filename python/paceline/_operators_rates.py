"""Asks the ledger which tables have their rate from `paceline lr`."""

import ctypes
import json
import math
from functools import lru_cache
from typing import Any

import paceline
from paceline import _native

_parsed: Any = lru_cache(maxsize=1)(json.loads)


def operators_rates(worker: paceline.Worker, clock: float = math.inf) -> dict[str, float]:
    """By table, the latest up to that clock. It may equal the rate that the table began with."""
    text = ctypes.c_char_p()
    _native.call("worker_rate_changes", worker._handle.pointer, ctypes.byref(text))
    return {
        table: rate
        for table, changes, *_ in _parsed(text.value)
        for _, rate, since in changes
        if since <= clock
    }
