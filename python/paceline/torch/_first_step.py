"""In lockstep, keeps a job's first gradients from being computed before rank 0's warm start."""

import time

import paceline
from paceline._conditions import Condition
from paceline._kept import Kept
from paceline.torch._first_weights import first_launch, is_untrained
from paceline.torch._roll import Roll
from paceline.torch._stored import EDITS, TABLE

_SECONDS_FOR_RANK_0 = 30.0  # It may never loop.
# Each record holds the launch of which it is true.
_HAS_LOOPED, _WAS_LEFT_BEHIND = "rank 0 has begun a loop", "a rank has begun before rank 0"


def await_rank_0(worker: paceline.Worker, observer: paceline.Observer, rank: int) -> None:
    """As a worker's first loop begins. No step could be saved without rank 0's anyway."""
    kept, began = Kept(TABLE), time.monotonic()
    while (first := first_launch(observer)) and first.rank == 0:
        read, launch = observer.read({}), b"%d" % first.launch
        if read.mode != "lockstep" or not is_untrained(worker, observer):
            return
        if rank == 0:
            kept.write(worker, {_HAS_LOOPED: launch}, Condition(read.version))
            return
        if kept.read(observer, [_HAS_LOOPED]).get(_HAS_LOOPED) == launch:
            return
        if first.worker == worker.name or not Roll(worker, observer).has(first.worker):
            return
        if (waited := time.monotonic() - began) > _SECONDS_FOR_RANK_0:
            kept.write(worker, {_WAS_LEFT_BEHIND: launch}, Condition(read.version, written=[EDITS]))
            return
        time.sleep(0.02 + waited / 50)


def was_left_behind(observer: paceline.Observer) -> bool:
    """Whether another rank may have computed a step on the weights that the job has now."""
    launch = Kept(TABLE).read(observer, [_WAS_LEFT_BEHIND]).get(_WAS_LEFT_BEHIND)
    first = first_launch(observer) if launch else None
    return first is not None and launch == b"%d" % first.launch
