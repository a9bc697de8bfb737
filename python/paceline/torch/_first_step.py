"""In lockstep, keeps a job's first gradients from being computed before rank 0's warm start."""

import time

import paceline
from paceline._conditions import Condition
from paceline._kept import Kept
from paceline.torch._first_weights import (
    BEGUN_WITHOUT_RANK_0,
    HAS_LOOPED,
    TAKEN_WITHOUT_RANK_0,
    WAS_LEFT_BEHIND,
    first_launch,
    is_true_of,
    is_untrained,
)
from paceline.torch._roll import Roll
from paceline.torch._stored import EDITS, TABLE

_SECONDS_FOR_RANK_0 = 30.0  # It may never loop.


def await_rank_0(worker: paceline.Worker, observer: paceline.Observer, rank: int) -> None:
    """As a worker's first loop begins. No step could be saved without rank 0's anyway."""
    kept, began = Kept(TABLE), time.monotonic()
    while (first := first_launch(observer)) and first.rank == 0:
        read, launch = observer.read({}), b"%d" % first.launch
        if read.mode != "lockstep" or not is_untrained(worker, observer):
            return
        if rank == 0:
            kept.write(worker, {HAS_LOOPED: launch}, Condition(read.version))
            return
        has_looped = is_true_of(first, HAS_LOOPED, observer)
        if has_looped and not is_true_of(first, TAKEN_WITHOUT_RANK_0, observer):
            return
        if (
            has_looped
            or first.worker == worker.name
            or not Roll(worker, observer).has(first.worker)
        ):
            kept.write(worker, {BEGUN_WITHOUT_RANK_0: launch}, Condition(read.version))
            if (latest := first_launch(observer)) and latest.launch != first.launch:
                continue  # A new rank 0 may have missed that.
            return
        if (waited := time.monotonic() - began) > _SECONDS_FOR_RANK_0:
            kept.write(worker, {WAS_LEFT_BEHIND: launch}, Condition(read.version, written=[EDITS]))
            return
        time.sleep(0.02 + waited / 50)


def was_left_behind(observer: paceline.Observer) -> bool:
    """Whether another rank may have computed a step on the weights that the job has now."""
    launch = Kept(TABLE).read(observer, [WAS_LEFT_BEHIND]).get(WAS_LEFT_BEHIND)
    first = first_launch(observer) if launch else None
    return first is not None and launch == b"%d" % first.launch
