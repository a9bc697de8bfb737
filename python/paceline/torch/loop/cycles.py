"""A OneCycleLR keeps its peak in the groups, and the job saves none. So a cycle is the script's."""

from collections.abc import Sequence
from typing import Any

from torch.optim.lr_scheduler import OneCycleLR

from paceline.torch.loop.driven import set_rates
from paceline.torch.loop.schedulers import family_of


def cycled_groups(schedulers: Sequence[Any]) -> set[int]:
    """By id."""
    cycles = (it for each in schedulers for it in family_of(each) if isinstance(it, OneCycleLR))
    return {id(group) for it in cycles for group in it.optimizer.param_groups}


def put_on_own_curve(scheduler: Any) -> None:
    """If it is a cycle that has set the present rates. With a new div_factor, no ratio would do."""
    if not isinstance(scheduler, OneCycleLR) or scheduler.last_epoch > scheduler.total_steps:
        return
    groups = scheduler.optimizer.param_groups
    if [it["lr"] for it in groups] == scheduler.get_last_lr():
        scheduler._get_lr_called_within_step = True  # Or it warns.
        try:
            scheduler._last_lr = scheduler.get_lr()
        finally:
            scheduler._get_lr_called_within_step = False
        set_rates(groups, [{"lr": it} for it in scheduler._last_lr])
