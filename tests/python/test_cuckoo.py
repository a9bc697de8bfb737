import numpy as np
import pytest

from paceline import _cuckoo


@pytest.mark.parametrize("count", [0, 1, 2, 7, 100_000])
@pytest.mark.parametrize("stride", [1, 2**32, 0x1E3779B97F4A7C15])
def test_each_key_is_in_one_of_its_two_slots(count, stride):
    keys = (np.arange(count) - 3) * stride
    factors, slots = _cuckoo.build(keys)
    found = slots[keys[:, None] * factors % len(slots)]
    assert (found == np.arange(1, count + 1)[:, None]).any(1).all()
    assert np.count_nonzero(slots) == count
    assert len(slots) <= 4 * count + 20
