"""The records of one epochs(): how many are finished, and the script's state."""

import itertools
import logging
import math
from collections.abc import Callable, Iterator
from typing import Any

from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._kept import Reader
from paceline.torch.model.encoding import encode
from paceline.torch.state import upgrade
from paceline.torch.state.attendance import Attendance, Needs
from paceline.torch.state.own_loops import OwnLoops
from paceline.torch.state.proposal import Proposal
from paceline.torch.state.records import Entries, Records
from paceline.torch.state.script_state import IS_OBJECT, RATES, STATE, ScriptState

_JUDGED = "judged"  # An entry that a worker adds if it may have validated for all.
_FIRST_RATES = "first rates"  # An entry with what a worker has set before a loop.
_log = logging.getLogger("paceline")


def _less_rates(entries: Entries) -> Entries:
    return {key: it for key, it in entries.items() if not key.startswith(RATES)}


class Epochs:
    """Each epoch writes over the records of the one before, so a large state is not kept again."""

    def __init__(self, records: Records, name: str, state: ScriptState, rank: int | None) -> None:
        self._records, self.name, self._state, self._rank = records, name, state, rank
        self._record = f"epochs {name}"
        self.epoch = 0
        self.has_heard_end = False  # Of an epoch in which the job was stopped.
        self.is_ended = False  # Early, and for good.
        self.is_of_earlier_release = False  # That has finished the epochs before this one.
        self.attendance = Attendance(records, name, rank, self.is_behind)
        self.owners = 0  # The ranks that have batches of their own in this epoch.
        self.own_loops = OwnLoops(records, name, rank)
        self._was_under_way = False  # Its first loop had begun when this script came.
        self._loops = self._edits = 0  # That the script has come to in this epoch.
        self._due: dict[str, int] = {}  # Its edits that came before this script, and their loops.
        self._at_loop: Entries = {}  # The script's values as its latest loop began.
        self._rates_after_loop: bytes | None = None  # As the latest loop has left them.
        self._has_other_rates = False  # Than another worker has set for that loop.

    @property
    def label(self) -> str:
        return f"{self.name} {self.epoch}"

    def finished(self) -> int:
        found = self._records.get(self._record)
        return max(found or 0, upgrade.finished_epochs(self._records.observer, self.name))

    def is_behind(self) -> bool:
        """Whether the others have finished this worker's epoch without it."""
        return (self._records.get(self._record) or 0) > self.epoch

    def begin(self, count: int) -> None:
        """Goes on at the epoch that is under way, if there is one."""
        if (left_in := self._records.get(self._end_record())) is not None:
            with self._records.snapshot() as snapshot:
                self._state.agree_on(self._records.entries(self._end_record(), snapshot))
            self.is_ended = True
            _log.warning("'%s' was ended in epoch %d, and the script went on", self.name, left_in)
            return
        old = upgrade.finished_epochs(self._records.observer, self.name)
        self.is_of_earlier_release = old > (self._records.get(self._record) or 0)
        if self.is_of_earlier_release:
            upgrade.load_epoch_state(self._records.observer, self.name, old, self._state)
            self.epoch, self._state.agreed = old, self._state.agreed | self._state.changes()
        else:
            self.begin_next()
        self._due = dict(self._edits_in_job())
        self._was_under_way = self.epoch < count and _JUDGED in self._for_loop().entries()
        if not self.epoch and (self._due or self._was_under_way):
            self._undo_loads()
        if self.epoch < count and not self._rank:
            self._share_first_values()
        self._state.begin_comparing()
        if self.epoch:
            _log.warning(
                "the job has finished %d of the %d epochs of '%s'", self.epoch, count, self.name
            )

    def _undo_loads(self) -> None:
        """The first epoch, too, runs again from the rates at its top."""
        if first := self._state.loaded_over(self._first_values()):
            self._state.load(first)
            self._state.agreed = self._state.agreed | self._state.changes()

    def _share_first_values(self) -> None:
        """Another rank may have placeholders for them, and a restart has scored later weights."""
        records, state, name = self._records, self._state, self._first_record()
        first = {
            key: it
            for key, it in state.agreed.items()
            if key.startswith((STATE, IS_OBJECT, RATES)) and key not in state.from_job
        }
        if not first:
            return
        if _less_rates(first) and (self._due or (self._was_under_way and records.has_step())):
            first |= _less_rates(self._first_values())
            state.agree_on(_less_rates(first))

        def plan() -> list[Atom]:
            return [] if self._first_values() == first else records.atoms(name, self.epoch, first)

        records.change([name], plan)

    def _first_values(self) -> Entries:
        """What rank 0 has brought to this epoch from above epochs()."""
        if self._records.get(self._first_record()) != self.epoch:
            return {}
        with self._records.snapshot() as snapshot:
            return self._records.entries(self._first_record(), snapshot)

    def come_to(self, number: int) -> Callable[[], Needs]:
        """A meeting also waits for a dead rank that has own batches, or may decide for all."""
        state = self._state
        may_decide = bool(state.values or state.rates.schedulers())
        needs_rank_0 = may_decide and (self._rank == 0 or not state.decides_by_itself())
        needed = range(0 if self._rank is None else max(self.owners, needs_rank_0))
        self.attendance.come_to(number, needed)
        return self.attendance.needs_at(number, needed, self.owners)

    def note_trained(self, loop: int) -> None:
        """Of a loop over own batches, after an epoch's first."""
        self._records.put(self._loop_record(loop), self.epoch)

    def is_trained(self, loop: int) -> bool:
        """Whether some worker has had a gradient in that loop of this epoch."""
        return bool(self._records.get(self._loop_record(loop)) == self.epoch)

    def note_scored(self, loop: int) -> None:
        """This worker has skipped every batch of such a loop."""
        self._records.put(f"scoring in {self._loop_record(loop)}", self.epoch)

    def is_scored(self, loop: int) -> bool:
        return bool(self._records.get(f"scoring in {self._loop_record(loop)}") == self.epoch)

    def begin_next(self) -> None:
        self.epoch, self._loops, self._edits, self._due = self.load(), 0, 0, {}
        self.owners, self._was_under_way = 0, False

    def load(self) -> int:
        """Gives the script the state after the job's last finished epoch, and their number."""
        with self._records.snapshot() as snapshot:
            self._state.agree_on(self._records.entries(self._record, snapshot))
            return int(self._records.get(self._record, snapshot) or 0)

    def objection_to_stop(self) -> str | None:
        """A restart comes to its epoch's top with later weights than those that were judged."""
        if self._loops or not self._was_under_way:
            return None
        return (
            f"the job is in the middle of epoch {self.epoch} of '{self.name}', and this script has "
            "stopped before that epoch's loop, on weights that are partly trained. Validate at the "
            "end of an epoch, and decide from the state of epochs()"
        )

    def begin_loop(self, version: Reader, may_only_score: bool) -> None:
        """Saves the state without waiting, for a restart that will see only later weights.

        `version` is the one that the script has judged.
        """
        if not may_only_score:
            self._require_edits(self._loops)
        proposal, self._has_other_rates = self._for_loop(), False
        if (saved := proposal.entries_in(version)).pop(_JUDGED, None) is not None:
            self._state.load(self._state.agreed | saved)
        elif not (self._records.worker.stopped or self._edits_due(self._loops)):
            more = {} if self._rank else {_JUDGED: b""}
            rates = self._state.changes().get(RATES + "rates", b"")
            # A loop may rightly leave ranks at different places of a schedule.
            is_by_loop = self._loops and rates == self._rates_after_loop
            self._propose(proposal, more | {_FIRST_RATES: b"" if is_by_loop else rates})
        self._loops, self._at_loop = self._loops + 1, self._state.own_values()
        self.own_loops.come_to(self.epoch, self._loops)

    def earlier_batches(self) -> dict[str, Any] | None:
        """Of one over own batches. An edit that the job has stands for all that came before it."""
        is_before_edit = any(at >= self._loops for at in self._due.values())
        return self.own_loops.recall() if is_before_edit else None

    def note_loop_closed(self) -> None:
        self._has_other_rates = False
        self._rates_after_loop = encode(self._state.rates.saved()["rates"])

    def require_edits_before_loop(self) -> None:
        """At a gradient. The worker that made an edit may not have had this one's scoring loops."""
        self._require_edits(self._loops - 1)

    def require_same_rates(self) -> None:
        if self._has_other_rates:
            raise InvalidArgument(
                f"another worker has begun this loop of epoch {self.epoch} of '{self.name}' with "
                "other rates. Before a loop, set the same rates on every rank. Or set them before "
                "an edit or at an epoch's end, from where all get them"
            )

    def require_as_at_loop(self) -> None:
        """For a loop that a restart would not begin again."""
        now = self._state.own_values()
        if changed := [key for key, it in now.items() if it != self._at_loop.get(key)]:
            raise InvalidArgument(
                f"{changed} in the state of epochs() have changed within a loop, and a restart in "
                "that loop would lose the change. Change them between loops. To count steps, use a "
                "scheduler or buffers=, and to average weights, Optimizer(..., average=)"
            )

    def before_steps(self) -> None:
        """A launch that was stopped or killed may have judged the weights before these steps."""
        self._for_end().drop_outdated()
        self._for_edit().drop_outdated()

    def propose_for_end(self) -> None:
        self._require_edits(math.inf)
        self._propose(self._for_end(), {})

    def hear_end(self) -> None:
        self._state.load(self._for_end().entries())
        self.has_heard_end = True

    def finish(self) -> None:
        """Counts the epoch, with its state, unless another worker has."""

        def plan() -> list[Atom]:
            entries = self._entries() | self._for_end().entries()
            if self.is_behind():
                return []
            return self._records.atoms(self._record, self.epoch + 1, entries)

        self._records.change([self._record], plan)

    def ending(self) -> Callable[[], object]:
        """Gives what ends them for good, in this epoch and with the state as it is now."""
        records, name, changes = self._records, self._end_record(), self._state.changes()

        def plan() -> list[Atom]:
            entries = self._unchanged() | changes
            return records.atoms(name, self.epoch, entries) if records.get(name) is None else []

        return lambda: records.change([name], plan)

    def changes(self) -> Entries:
        return self._state.changes()

    def propose_for_edit(self) -> None:
        self.own_loops.note_edit()
        self._propose(self._for_edit(), {})

    def skip_loops(self, count: int) -> None:
        self._loops += count
        self.own_loops.skip(count)

    def enter_edit(self, edit: str, is_in_weights: bool) -> None:
        """A worker that has come late has judged edited weights, so its own changes are void."""
        if is_in_weights:
            self._state.agree_on(self._saved_with(edit) or self._entries())
        else:
            self._state.load(self._for_edit().entries())

    def edit_atoms(self, edit: str) -> list[Atom]:
        """They are committed with the edit, after which no restart can judge the old weights."""
        value = {"edit": edit, "epoch": self.epoch, "loops": self._loops}
        return self._records.atoms(self._edit_record(self._edits), value, self._entries())

    def pass_edit(self, edit: str, own: Entries) -> None:
        """Of `own` changes, those that the edit did not wait for go to the next meeting."""
        if entries := self._saved_with(edit):
            before = self._state.agreed
            self._state.agree_on(entries)
            self._state.load({key: own[key] for key in own if entries.get(key) == before.get(key)})
        self._edits += 1
        self._due.pop(edit, None)

    def _saved_with(self, edit: str) -> Entries:
        """Nothing if a later epoch has written over it."""
        with self._records.snapshot() as snapshot:
            found = self._records.get(record := self._edit_record(self._edits), snapshot)
            is_there = found is not None and found["edit"] == edit
            return self._records.entries(record, snapshot) if is_there else {}

    def _edits_in_job(self) -> Iterator[tuple[str, int]]:
        for index in itertools.count():
            found = self._records.get(self._edit_record(index))
            if found is None or found["epoch"] != self.epoch:
                return
            yield found["edit"], found["loops"]

    def _edits_due(self, loops: float) -> list[str]:
        return [it for it, at in self._due.items() if at <= loops]

    def _require_edits(self, loops: float) -> None:
        """A restart judges edited weights, so it may leave an edit out, and what goes with that."""
        if (missed := self._edits_due(loops)) and not self.is_behind():
            raise InvalidArgument(
                f"the job has made editing({missed[0]!r}) in this epoch, and this script has gone "
                "past it. Come to it on every worker whatever the weights are, and put the `if` "
                "inside the block, with the changes to the state and the rates that depend on it"
            )

    def _propose(self, proposal: Proposal, more: Entries) -> None:
        def is_open(others: Entries) -> bool:
            if self.is_behind():
                return False
            if _FIRST_RATES in others and others[_FIRST_RATES] != more[_FIRST_RATES]:
                self._has_other_rates = True
                if not self._loops:  # A later one may only score, so it is refused at its step.
                    self.require_same_rates()
            return True

        proposal.add(self._state.changes() | more, self._rank == 0, is_open)

    def _entries(self) -> Entries:
        return self._unchanged() | self._state.changes()

    def _unchanged(self) -> Entries:
        first, state = _less_rates(self._first_values()), self._state
        return state.agreed | {key: it for key, it in first.items() if key not in state.from_job}

    def _first_record(self) -> str:
        return f"first state of {self._record}"

    def _for_loop(self) -> Proposal:
        record = f"changes before loop {self._loops} of {self._record}"
        return Proposal(self._records, record, self.label)

    def _loop_record(self, loop: int) -> str:
        return f"own loop {loop} of {self._record}"

    def _end_record(self) -> str:
        return f"end of {self._record}"

    def _edit_record(self, index: int) -> str:
        return f"state at edit {index} of {self._record}"

    def _for_end(self) -> Proposal:
        return Proposal(self._records, f"changes in {self._record}", self.label)

    def _for_edit(self) -> Proposal:
        record = f"changes before edit {self._edits} of {self._record}"
        return Proposal(self._records, record, self.label)
