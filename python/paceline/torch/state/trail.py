"""How far one launch has come through its script."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import paceline
from paceline._errors import Error, InvalidArgument
from paceline.torch.state.declared import Declared
from paceline.torch.state.reads import Reads


class Left(NamedTuple):
    """Epochs that the script has left. An error looks like a break, so the job has not heard."""

    name: str
    end: Callable[[], None] | Error  # What ends them in the job, or why only they may follow.
    used: frozenset[str]  # The trail's, as that epoch began.
    may_return: bool


@dataclass
class Trail:
    """A launch is one connection. Its optimizers of one run go on from each other."""

    run: str
    rolled_back_at: int
    last: str | None = "the start"  # What it has come through, if a restart would do so alike.
    ended: Counter[str] = field(default_factory=Counter)  # The loops outside epochs, by label.
    used: set[str] = field(default_factory=set)  # Finished passes, epochs and edits.
    open: Declared | None = None  # A loop that a restart would go on in.
    left: Left | None = None
    reads: Reads | None = None  # Of its latest optimizer.
    has_read: bool = False  # What earlier Reads have seen since the last training.
    scalers: list[object] = field(default_factory=list)  # Of its optimizers, in order.
    has_looped: bool = False
    can_restart: bool = True  # False after batches with no name, at which a restart is refused.

    def require_unused(self, label: str) -> None:
        if label in self.used:
            raise self.refusal_of_second_use(label)

    def refusal_of_second_use(self, label: str) -> InvalidArgument:
        return InvalidArgument(
            f"this script has been through {label}, and what is finished under a name is skipped. "
            "Give each its own name. To start the script over in this process, close the worker "
            "and connect again"
        )


def trail_of(worker: paceline.Worker, run: str) -> Trail:
    """For a new optimizer, before it looks at the model. After a rollback, a script starts over."""
    if not isinstance(run, str):
        raise InvalidArgument(f"run= takes a name as text, not {run!r}")
    trail: Trail | None = vars(worker).get("_trail")
    if trail is None or (trail.run, trail.rolled_back_at) != (run, worker.rolled_back_at):
        trail = vars(worker)["_trail"] = Trail(run, worker.rolled_back_at)
    elif trail.reads is not None:
        trail.reads.catch_up()
        trail.has_read = trail.has_read or trail.reads.has_read
    return trail
