"""Says whether the rate that a group was made with replaces the base of the job's saved rates."""

from collections.abc import Sequence

from paceline.torch.loop.operator_rates import NAMED
from paceline.torch.loop.renaming import Options


class Naming:
    """A launch decides as it comes to an epochs(), and holds to that, so its ranks stay alike."""

    def __init__(self) -> None:
        self._replaces: dict[tuple[int, float], bool] = {}  # By group and saved named rate.
        self._first_epoch: str | None = None
        self._epoch: str | None = None

    def note_epoch(self, epoch: str | None) -> None:
        self._first_epoch, self._epoch = self._first_epoch or epoch, epoch

    def reconcile(self, groups: Sequence[Options], saved: Sequence[Options]) -> set[int]:
        """Gives the groups that were made with a rate that the job had reached, and no new base."""
        pairs = enumerate(zip(groups, saved, strict=False))
        return {at for at, (group, options) in pairs if self._goes_on(at, group, options)}

    def _goes_on(self, at: int, group: Options, saved: Options) -> bool:
        is_reached: bool = saved.get("lr") == group[NAMED]
        theirs: float = saved[NAMED] if NAMED in saved else group[NAMED]
        if theirs == group[NAMED]:
            return is_reached
        # Only up to its first epoch's end can a launch find what an earlier one has left.
        is_of_a_peer = self._epoch not in (None, self._first_epoch)
        # Without a scheduler's base, only the named rate says what the others' rates come from.
        if is_of_a_peer and "initial_lr" not in group and not self._replaces.get((at, theirs)):
            group[NAMED] = theirs
            return True
        if is_reached or self._epoch is None or (at, theirs) not in self._replaces:
            self._replaces[at, theirs] = not is_reached
        return not self._replaces[at, theirs]
