"""A hash table in which a key has two possible slots, so that arrays of keys need no loop."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_SLOTS_A_KEY = 2.5  # Below 2 they seldom all fit.
_ROUNDS = 200


class Cuckoo(NamedTuple):
    """A key is in one of `slots[key * factors % len(slots)]`, where the products wrap around."""

    factors: NDArray[np.int64]
    slots: NDArray[np.int64]  # 1 + the key's place among those given, or 0 if it is free.


def build(keys: NDArray[np.int64]) -> Cuckoo:
    """The keys must differ."""
    random, size = np.random.default_rng(0), int(_SLOTS_A_KEY * len(keys))
    while True:
        factors = random.integers(-(2**63), 2**63, 2) | 1
        size = (size + size // 16 + 2) | 1
        slots, sides = np.zeros(size, np.int64), np.zeros(len(keys), np.int8)
        homeless = np.arange(len(keys))
        for _ in range(_ROUNDS):
            if not len(homeless):
                return Cuckoo(factors, slots)
            wanted = keys[homeless] * factors[sides[homeless]] % size
            sides[homeless] ^= 1
            before = slots[wanted]
            slots[wanted] = homeless + 1
            has_won = slots[wanted] == homeless + 1
            homeless = np.concatenate([homeless[~has_won], before[has_won & (before > 0)] - 1])
