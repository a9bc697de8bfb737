"""Tells a loop that only scores, which moves no schedule, from one that skips some batches."""

from paceline.torch.loop.operator_rates import Records
from paceline.torch.loop.source import Source
from paceline.torch.state.course import Course


class Scoring:
    """Of one loop. A worker may skip all its share of a pass by chance, so the job is asked."""

    def __init__(self, course: Course, source: Source, is_possible: bool) -> None:
        self._course, self._pass, self._timeout = course, source.name, source.timeout
        self.is_possible = is_possible  # No batch has had a gradient or a scheduler's step().
        self._told: tuple[bool, int] | None = None

    @property
    def holds_so_far(self) -> bool:
        return self.is_possible and self._told is not None

    def before_push(self, rolled_back_at: int) -> None:
        """So no step is saved before the job knows its kind."""
        with self._course.for_open_step():
            if self._pass and self.is_possible and self._course.get(_training_in(self._pass)):
                self.is_possible = False
            if self._pass and self._told != (self.is_possible, rolled_back_at):
                label = _scoring_in if self.is_possible else _training_in
                self._course.put(label(self._pass), True)
            self._told = self.is_possible, rolled_back_at

    def has_only_scored(self) -> bool:
        """Once the batches have run out."""
        if self._pass is None:
            return self.holds_so_far
        with self._course.within(self._timeout):
            return self.is_possible and is_scored(self._course, self._pass)


def is_scored(records: Records, pass_name: str) -> bool:
    """Whether all workers have skipped all that they have had of it."""
    return bool(records.get(_scoring_in(pass_name))) and not records.get(_training_in(pass_name))


def _scoring_in(pass_name: str) -> str:
    return f"scoring in pass {pass_name}"


def _training_in(pass_name: str) -> str:
    return f"training in pass {pass_name}"
