"""Tells another day's run from a restart, where the loops have no names to go by."""

from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument
from paceline.torch.state.progress import Data
from paceline.torch.state.records import Records


class Reruns:
    """A launch that has ended well needs no restart. One that trains on would lack its edits."""

    def __init__(self, records: Records, owner: str) -> None:
        self._records, self._owner = records, owner
        # The records of edits, with an objection if the script has passed over them.
        self._edits: dict[str, str | None] = {}
        self._after_pass: set[str] = set()  # Those of repeatable ones since the latest pass.
        self._sources: set[str] = set()  # That it has trained on.
        self._files: set[str] = set()  # That it has seen the end of, whoever trained them.

    def require_in_time(self, edit: str, objection: str) -> None:
        """Of an edit that the job has."""
        self._refuse_rerun({edit: objection}, self._sources)

    def note_edit(self, edit: str, objection: str | None) -> None:
        self._edits[edit] = objection

    def note_edit_after_pass(self, edit: str, objection: str | None) -> None:
        """Of a repeatable one. Several in a row share a record."""
        self._edits[edit] = objection or self._edits.get(edit)
        self._after_pass.add(edit)

    def note_named_loop(self) -> None:
        """It runs only once, so the edits that led up to it are not due again for later loops."""
        for edit in self._after_pass:
            self._edits.pop(edit, None)
            if self._sources or self._files:
                self._edits[edit] = None
        self._after_pass = set()

    def before_training(self, data: Data) -> None:
        if data.name is None or data.is_over_files:
            source = f"the batches of {self._owner}" if data.name is None else f"pass {data.name}"
            self._refuse_rerun(self._edits, {source})
            self._sources.add(source)

    def note_end_of_files(self, data: Data) -> None:
        self._files.add(f"pass {data.name}")

    def note_end(self) -> None:
        """The script closes its worker, and its last loop has run out."""
        records, sources = self._records, self._sources | self._files
        if names := [_record(edit, it) for edit in self._edits for it in sources]:
            atoms = [atom for it in names for atom in records.atoms(it, True)]
            condition = Condition(records.since, written=names)  # After a rollback it is not so.
            assign_if(records.worker, atoms, condition, records.timeout)
        self._edits = {}

    def _refuse_rerun(self, edits: dict[str, str | None], sources: set[str]) -> None:
        due = {_record(edit, it): text for edit, text in edits.items() if text for it in sources}
        for name in self._records.get_each(due) if due else ():
            raise InvalidArgument(due[name])


def _record(edit: str, source: str) -> str:
    return f"launch ended after {edit} and {source}"
