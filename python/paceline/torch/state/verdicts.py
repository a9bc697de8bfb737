"""What the workers have done in a verdict. Only one counts, so they are compared first."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._records import Entries, Records, new_mark
from paceline.torch.state.edits import Changes


class Acts(NamedTuple):
    has_changed: bool  # The state, rates, schedulers or freezing.
    edits: list[str]
    end: Literal["", "break", "stop"]
    # What a first verdict has changed. In a later one, ranks with shards of their own may differ.
    first_changes: Sequence[str] = ()

    def lost_to(self, deciding: "Acts") -> str:
        """What the job would lack of these, if it took the others."""
        if self.has_changed and not deciding.has_changed:
            return "changed `state`, a rate or a scheduler"
        if others := [it for it in self.first_changes if it not in deciding.first_changes]:
            return f"changed {others[0]}"
        if edits := [it for it in self.edits if it not in deciding.edits]:
            return f"made editing({edits[0]!r})"
        return "left the epochs" if self.end == "break" and not deciding.end else ""


class Verdict(NamedTuple):
    acts: Acts
    entries: Entries
    changes: Changes | None = None  # Of its edits.


def refusal(epoch: str, lost: str) -> InvalidArgument:
    return InvalidArgument(
        f"a worker has {lost} in {epoch}, and one that decides has not, so that would be lost. "
        "Rank 0 decides, so do it there. With decided_by='any', or without ranks, every worker "
        "must run the same verdict"
    )


class Comparison:
    """One record has each different verdict of the latest epoch, with one worker that has it."""

    def __init__(self, records: Records, epochs: str, decides: bool) -> None:
        self._records, self._record, self._decides = records, f"verdicts of {epochs}", decides
        self._known_refusal: Any = None
        self._is_first = True  # Then the record may still name workers of an earlier launch.

    def bring(self, epoch: int, label: str, acts: Acts) -> None:
        records = self._records
        own = {"decides": self._decides, "acts": list(acts), "session": records.worker._session}

        def plan() -> list[Atom]:
            found = records.get(self._record) or {"epoch": -1, "refusal": None}
            self._known_refusal = found["refusal"]
            if found["epoch"] > epoch:
                return []
            verdicts = found["verdicts"] if found["epoch"] == epoch else []
            verdicts = [it for it in verdicts if it["session"] != own["session"]]
            others = [it for it in verdicts if it | {"session": own["session"]} != own]
            new = found | {"epoch": epoch, "verdicts": [*others, own]}
            for other in others:
                if (lost := _lost(own, other) or _lost(other, own)) and self._is_live(other):
                    new["refusal"] = [new_mark(), label, lost]
                    return records.atoms(self._record, new)
            same = [it for it in verdicts if it not in others]
            is_there = same and (not self._is_first or self._is_live(same[0]))
            return [] if is_there else records.atoms(self._record, new)

        records.change([self._record], plan)
        self._is_first = False
        self.require_no_refusal()

    def require_no_refusal(self) -> None:
        """The worker that finds a difference tells the others, which would wait for it."""
        found = None if self._is_first else self._records.get(self._record)
        if found and found["refusal"] not in (None, self._known_refusal):
            raise refusal(*found["refusal"][1:])

    def has_stop(self, epoch: int) -> bool:
        """Any worker may call stop_job()."""
        found = self._records.get(self._record)
        verdicts = found["verdicts"] if found and found["epoch"] == epoch else []
        return any(Acts(*it["acts"]).end == "stop" and self._is_live(it) for it in verdicts)

    def _is_live(self, verdict: dict[str, Any]) -> bool:
        return self._records.is_connected(verdict["session"])


def _lost(verdict: dict[str, Any], other: dict[str, Any]) -> str:
    return Acts(*verdict["acts"]).lost_to(Acts(*other["acts"])) if other["decides"] else ""
