"""Shows whether a script has drawn from other random generators than PyTorch's own."""

import gc
import pickle
import random
import zlib

import numpy as np
from numpy.random import BitGenerator, bit_generator

_latest_entropy: list[int] = []  # With which NumPy has seeded a generator that was given no seed.


def generator_states() -> set[int]:
    """As checksums. A draw adds one, and so does a new generator with no seed."""
    states = [random.getstate(), np.random.get_state(legacy=False), *_latest_entropy]
    if _latest_entropy:  # Nothing else lists them, and a seeded script need not pay for the search.
        states += (it.state for it in gc.get_objects() if issubclass(type(it), BitGenerator))
    return {zlib.crc32(pickle.dumps(it)) for it in states}


def _heard_entropy(bits: int) -> int:
    """Such a generator may be gone before anything else could see it."""
    entropy = random.SystemRandom().getrandbits(bits)
    _latest_entropy[:] = [entropy]
    return entropy


vars(bit_generator)["randbits"] = _heard_entropy
