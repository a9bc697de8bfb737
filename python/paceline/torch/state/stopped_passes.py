"""Lightning saves an epoch as finished even if a stop has cut its pass short."""

from paceline._errors import InvalidArgument
from paceline.torch.state.records import Records


class StoppedPasses:
    """Its checkpoint names them, and a resume must come to each that the job has yet to finish."""

    def __init__(self, records: Records) -> None:
        self._records = records
        self._latest: list[str] = []  # The last pass to begin before any stop, and those since.
        self._owed: list[str] = []  # Of the checkpoint that was loaded.
        self._was_stopped = False  # Of the latest loop. It outlasts clear_stop().

    def begin_loop(self, name: str | None) -> None:
        """`name` is that of a pass that can be finished."""
        if not self._records.worker.stopped:
            self.require_none_before(name)
            self._latest, self._was_stopped = [], False
        if name is not None:
            self._latest.append(name)

    def end_loop(self) -> None:
        self._was_stopped = self._records.worker.stopped

    def note_step(self) -> None:
        self._owed = [it for it in self._owed if it not in self._latest]

    def note_limit(self) -> None:
        """The script has asked for no more of its latest pass."""
        self._latest = []

    def saved(self, is_stopping: bool) -> list[str]:
        return self._owed + (self._latest if is_stopping or self._was_stopped else [])

    def load(self, names: list[str]) -> None:
        self._latest, self._owed = [], names

    def require_none_before(self, name: str | None) -> None:
        found = self._records.get_each([f"pass {it}" for it in self._owed]) if self._owed else {}
        self._owed = [it for it in self._owed if f"pass {it}" not in found]
        if self._owed and (first := self._owed[0]) != name:
            self._owed = []
            raise InvalidArgument(
                f"the Trainer's checkpoint is from after a stop, before the end of pass '{first}', "
                "and Lightning would skip the rest. Resume from a checkpoint from before the stop, "
                "or with no ckpt_path=, and the job goes on where it was"
            )
