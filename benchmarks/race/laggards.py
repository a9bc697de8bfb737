"""Makes a share of the workers three times slower, in spells that move around the fleet."""

import random
import time
from collections.abc import Callable

from race import Race
from torch import Tensor, nn

_SPELL_SECONDS = 4.0
_SLOWDOWN = 3


def is_slow(race: Race, rank: int, seconds: float) -> bool:
    spell, mean = int(seconds / _SPELL_SECONDS), race.laggards * race.workers
    count = round((spell + 1) * mean) - round(spell * mean)
    return rank in random.Random(race.seed * 1000 + spell).sample(range(race.workers), count)


def slow_down(tower: nn.Module, race: Race, rank: int) -> Callable[[], bool]:
    """From now on. The sleep ends the tower's backward pass, before any system exchanges rows.

    What it returns says whether the last batch was slow.
    """
    start, slow = time.monotonic(), False

    def before_forward(_: nn.Module, inputs: tuple[Tensor, Tensor]) -> None:
        nonlocal slow
        if slow := inputs[1].requires_grad and is_slow(race, rank, time.monotonic() - start):
            began = time.thread_time()
            inputs[1].register_hook(
                lambda _: time.sleep((_SLOWDOWN - 1) * (time.thread_time() - began))
            )

    tower.register_forward_pre_hook(before_forward)
    return lambda: slow
