"""Keeps a script from taking what an earlier run trained for its own result."""

from typing import Any

from paceline._errors import InvalidArgument
from paceline.torch._intercept import Hook
from paceline.torch._mirror import Mirror
from paceline.torch._schedules import Schedules


class Skipped:
    """After a restart, or in a second experiment, loops over finished data yield nothing.

    That is right for a script that only goes on to the next loop. One that validates, saves or
    stops in between would judge a model that it has not trained, perhaps of a later epoch.
    """

    def __init__(self, mirror: Mirror, schedules: Schedules, job_had_trained: bool) -> None:
        self._mirror, self._schedules = mirror, schedules
        self._has_only_skipped = job_had_trained
        self._what = ""
        self._judged = 0
        self._hooks: list[Any] = []

    def note(self, what: str) -> None:
        """A loop over `what` has ended."""
        if not self._has_only_skipped:
            return
        if not self._what:
            for module in self._mirror.model.modules():
                self._hooks.append(module.register_forward_pre_hook(Hook(self.refuse)))
            register: Any = self._mirror.model.register_state_dict_pre_hook
            self._hooks.append(register(Hook(self.refuse)))
        self._what, self._judged = what, self._count_judgements()

    def lift(self) -> None:
        """Another loop begins."""
        if self._what and self._count_judgements() != self._judged:
            self.refuse()
        self._unhook()

    def accept(self) -> None:
        """The script has trained, or has asked for the job's model as it is."""
        self._has_only_skipped = False
        self._unhook()

    def refuse(self, *_: object) -> None:
        if self._what and not self._mirror.released:
            raise InvalidArgument(
                f"the job had finished {self._what} already, so this script has trained nothing, "
                "and the model is the job's latest. To resume after a restart, loop over "
                "optimizer.epochs(name, count, state). Another experiment needs another job, and "
                "new data a new name. To use the job's model as it is, call optimizer.refresh()"
            )

    def _unhook(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()
        self._what = ""

    def _count_judgements(self) -> int:
        """The steps of ReduceLROnPlateau."""
        return sum(each.position for each in self._schedules.followed if not each.can_replay)
