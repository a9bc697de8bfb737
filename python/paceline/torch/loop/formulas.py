"""Tells whether a LambdaLR has another formula than gave its saved rates. A state holds none."""

import math
import weakref
from typing import Any

from torch.optim.lr_scheduler import LambdaLR

from paceline.torch.loop.schedulers import family_of

# By step, what each has given earlier in this launch.
_noted: "weakref.WeakKeyDictionary[LambdaLR, dict[int, object]]" = weakref.WeakKeyDictionary()


def note_formulas(scheduler: Any) -> None:
    for each in _lambdas_of(scheduler):
        step = max(each.last_epoch, 1)  # A warm-up may give 0 at step 0, whatever it follows.
        _noted.setdefault(each, {}).setdefault(step, _factors(each, step))


def has_other_formula(scheduler: Any) -> bool:
    """One that follows the script's variables gives other rates by itself, which shows nothing."""
    return any(
        not math.isclose(base * formula(it.last_epoch), last, rel_tol=1e-6)
        for it in _lambdas_of(scheduler)
        if it.last_epoch > 0 and _is_steady(it)
        for base, formula, last in zip(it.base_lrs, it.lr_lambdas, it.get_last_lr(), strict=False)
    )


def _lambdas_of(scheduler: Any) -> list[LambdaLR]:
    return [it for it in family_of(scheduler) if isinstance(it, LambdaLR)]


def _is_steady(scheduler: LambdaLR) -> bool:
    return all(_factors(scheduler, step) == it for step, it in _noted.get(scheduler, {}).items())


def _factors(scheduler: LambdaLR, step: int) -> list[float] | None:
    try:
        return [float(formula(step)) for formula in scheduler.lr_lambdas]
    except Exception:  # It may need a variable that only an epoch sets.
        return None
