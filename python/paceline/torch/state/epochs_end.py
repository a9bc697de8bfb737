"""The place after one epochs(). A script that raises their count comes to another."""

from paceline._conditions import Atom
from paceline.torch.state.edits import Gap
from paceline.torch.state.records import Records


class EpochsEnd:
    """It goes by the count that the script asks for, since ranks may leave in different epochs."""

    def __init__(self, records: Records, name: str, count: int) -> None:
        self._records, self._name, self._count = records, name, count

    @property
    def gap(self) -> Gap:
        name = f"end of {self._count} epochs {self._name}"
        return Gap(name, is_unique=True, former=f"end of epochs {self._name}, epoch 0, loop 0")

    def fix(self) -> None:
        """The epochs are over for good, so no count trains more of them."""
        self._count = self._records.put_once(f"last count of epochs {self._name}", self._count)

    def reopen(self) -> None:
        """The epochs go on, so a launch that has left them early was not at their end."""
        records, gap = self._records, self.gap
        edits = gap.repeatable_record(None)
        names = [gap.record, gap.former_record, edits]

        def plan() -> list[Atom]:
            found = records.get_each(names)
            new = {key: it | {"count": 0} if key == edits else None for key, it in found.items()}
            return [] if new == found else [at for it in new.items() for at in records.atoms(*it)]

        records.change(names, plan)
