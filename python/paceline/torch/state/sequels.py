"""Which loop follows an edit. Only that tells a restart from another day's script at its top."""

import sys
from collections.abc import Callable
from typing import NamedTuple

from paceline import _unsaved
from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._kept import Reader
from paceline.torch.state.progress import Data
from paceline.torch.state.records import Records
from paceline.torch.state.reruns import Reruns

_UNFINISHED = "unfinished loop"
_MOST_LOOPS = 4096  # Each rank may have a pass of its own.
_RERUN_OR_NEW_DAY = (
    "the job has discarded this script's editing(repeatable=True) as a restart's, since an earlier "
    "launch has trained on from that place. But what follows may be a new day's. Write "
    "editing(name) with the day in the name if the edit is due again, or else take it out"
)


class _Edit(NamedTuple):
    record: str
    objection: str | None  # To another loop than before, if the script has passed over the edit.
    is_after_epochs: bool = False  # And repeatable.


class Sequels:
    """A loop is known as `pass NAME` or `epochs NAME`. One over own batches has no name."""

    def __init__(self, records: Records, owner: str) -> None:
        self._records, self.worker, self.reruns = records, records.worker, Reruns(records, owner)
        self._edits: dict[str, _Edit] = {}  # Since the last loop.
        self._daily: set[str] = set()  # The records of those that each day's script makes again.
        self._is_in_doubt = False  # No pass or epochs have shown a discarded edit to be a rerun's.
        self._loop: str | None = None  # That this script has noted as unfinished.
        self._finished: set[str] = set()  # Their note stays, for a restart before the next loop.
        self._is_in_loop = False  # The latest has not run out.
        self.is_cut_short = False  # It has left epochs() amid a loop that a restart goes on in.
        self._handled = sys.exc_info()[1]  # The whole launch may run in an `except` clause.
        _unsaved.watch(self)

    def note_edit(self, record: str, objection: str | None, is_daily: bool = False) -> None:
        self._edits[record] = _Edit(record, objection)
        if is_daily:
            self._daily.add(record)

    def note_edit_after_epochs(self, record: str, is_in_doubt: bool) -> None:
        """Of a repeatable one. It is in doubt if it was discarded, and a loop has followed it."""
        records, name, own = self._records, f"workers at {record}", self.worker._session

        def present() -> list[int]:
            return [it for it in records.get(name) or () if records.is_connected(it)]

        # A worker that joins those who have made it is of their day.
        is_in_doubt = is_in_doubt and (not (found := present()) or own in found)
        if not is_in_doubt:
            records.change([name], lambda: records.atoms(name, sorted({*present(), own})))
        self._is_in_doubt |= is_in_doubt
        objection = _RERUN_OR_NEW_DAY if is_in_doubt else None
        self._edits[record] = _Edit(record, objection, is_after_epochs=True)

    def before_new_edit(self) -> None:
        """A rerun has no named edit that the job lacks, ahead of a loop that the job has."""
        if any(it.is_after_epochs and it.objection for it in self._edits.values()):
            raise InvalidArgument(_RERUN_OR_NEW_DAY)

    def before_training(self, data: Data) -> None:
        """Outside epochs(). Own batches and files do not say of which day they are."""
        if self._is_in_doubt:
            raise InvalidArgument(_RERUN_OR_NEW_DAY)
        self.reruns.before_training(data)

    def note_loop(self, data: Data | None) -> None:
        """One that begin() has let pass. None stands for epochs()."""
        if data is None or not (data.name is None or data.is_over_files):
            self._is_in_doubt = False
            self.reruns.note_named_loop()

    def is_unfinished_after(self, record: str, version: Reader) -> bool:
        return record in (self._records.get(_UNFINISHED, version) or {}).get("after", ())

    def begin(self, loop: str | None, is_finished: Callable[[], bool]) -> None:
        # Own batches may only be scored, so the loop after them tells about an edit after epochs().
        later = {key: it for key, it in self._edits.items() if it.is_after_epochs and loop is None}
        for edit in self._edits.values():
            if edit.record not in later and not self._add(edit, loop, is_finished):
                raise self._refusal(edit)
        self._edits = later
        self._leave()
        self._is_in_loop, self.is_cut_short = True, False
        if not self._daily or loop is None or self.worker.stopped:
            return
        if is_finished():
            self._finished.add(loop)
        else:
            self._records.put(_UNFINISHED, {"loop": loop, "after": sorted(self._daily)})
            self._loop = loop

    def end(self) -> None:
        """The loop has run out. Only close() tells that the script has too, if it calls that."""
        if self._loop and self.worker._is_in_block and not self.worker.stopped:
            self._finished.add(self._loop)
            self._loop = None
            _unsaved.keep(self)
        self._leave()
        self._is_in_loop = False

    def _leave(self) -> None:
        if self._loop is not None and not self.worker.stopped:
            self._forget_unfinished(self._loop)
            self._loop = None

    def settle(self, is_leaving: bool, timeout: float | None) -> None:
        if not is_leaving or self._records.was_rolled_back:
            return
        with self._records.within(timeout):
            for edit in self._edits.values():
                if edit.objection and edit.record in self._daily:
                    self._edits = {}
                    raise self._refusal(edit)
            if not (self.is_cut_short or self._is_failing()):
                self._end_launch()

    def _is_failing(self) -> bool:
        """Whether an error is on its way, as in a `finally`."""
        error = sys.exc_info()[1]
        if error is None or error is self._handled:
            return False
        return self._is_in_loop or not _unsaved.is_good_exit(error)

    def _end_launch(self) -> None:
        self._leave()
        if self._finished:
            self._forget_unfinished(*self._finished)
            self._finished = set()
        if not (self._is_in_loop or self.worker.stopped):
            self.reruns.note_end()

    def _add(self, edit: _Edit, loop: str | None, is_finished: Callable[[], bool]) -> bool:
        """False if a launch that has ended made the edit before other loops."""
        records, name, fits = self._records, f"loops after {edit.record}", True

        def plan() -> list[Atom]:
            nonlocal fits
            found, fits = records.get(name), True
            if loop in (loops := found["loops"] if found else []):
                return []
            if edit.objection and edit.is_after_epochs:
                fits = not found and is_finished()  # Release 0.8.0 did not record the loops.
            else:
                fits = not (edit.objection and found) or records.is_connected(found["session"])
            value = {"loops": [*loops, loop][-_MOST_LOOPS:], "session": self.worker._session}
            return records.atoms(name, value) if fits else []

        records.change([name], plan)
        return fits

    def _refusal(self, edit: _Edit) -> InvalidArgument:
        if edit.record in self._daily and (found := self._records.get(_UNFINISHED)):
            self._forget_unfinished(found["loop"])  # So the next try makes the edit.
        return InvalidArgument(edit.objection)

    def _forget_unfinished(self, *loops: str) -> None:
        records = self._records

        def plan() -> list[Atom]:
            is_noted = (records.get(_UNFINISHED) or {}).get("loop") in loops
            return records.atoms(_UNFINISHED, None) if is_noted else []

        records.change([_UNFINISHED], plan, since=records.version())
