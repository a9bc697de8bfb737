"""Keeps steps with no count of their examples apart from steps with one.

The servers weigh the former as one example each, so beside the latter they would hardly count.
"""

import paceline
from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline.torch.state.records import Records

_RECORD = "weighing"
_ADVICE = (
    "Call optimizer.backward(loss, examples) on every batch of every worker, or give steps() the "
    "DataLoader itself, with any wrapper outside, as in track(optimizer.steps(loader))"
)


class Weighing:
    def __init__(self, records: Records, workers: int) -> None:
        self._records, self._workers = records, workers
        self._kinds: set[bool] = set()  # Whether they were counted, of this script's loops.
        self.begin_loop(is_of_pass=False)

    def has_company(self) -> bool:
        return max(self._workers, self._records.worker.live_workers) > 1

    def begin_loop(self, is_of_pass: bool) -> None:
        self._kind: bool | None = None
        self._is_agreed = False
        if is_of_pass:  # Even a finished one, which has no steps.
            self._kinds.add(True)

    def require_alike(
        self, step: paceline.Step, is_counted: bool, loop: str, is_in_epoch: bool
    ) -> None:
        """Before a push that trains. `loop` is its place in the script."""
        has_company = self.has_company()
        if self._kind not in (None, is_counted) and (has_company or step.bound != 0):
            raise InvalidArgument(
                f"only some steps of this loop have said how many examples they have. {_ADVICE}"
            )
        if has_company and not self._is_agreed:
            self._agree(is_counted, loop, is_in_epoch)
            self._is_agreed = True
        self._kind = is_counted
        self._kinds.add(is_counted)

    def _agree(self, is_counted: bool, loop: str, is_in_epoch: bool) -> None:
        """One script may have loops of both kinds, and a restart may have skipped their epochs."""
        records, session = self._records, self._records.worker._session
        kinds = self._kinds | {is_counted}

        def plan() -> list[Atom]:
            if (found := records.get(_RECORD)) and records.is_connected(found["session"]):
                if (found["loop"], found["counted"]) == (loop, is_counted):
                    return []
                is_other_script = not is_in_epoch and kinds.isdisjoint(found["kinds"])
                if found["session"] != session and (found["loop"] == loop or is_other_script):
                    whose = "another worker's steps" if is_counted else "this worker's steps"
                    raise InvalidArgument(
                        f"{whose} do not say how many examples they have, and would weigh as one "
                        f"each beside those that do. {_ADVICE}"
                    )
            own = {"loop": loop, "counted": is_counted, "kinds": sorted(kinds), "session": session}
            return records.atoms(_RECORD, own)

        records.change([_RECORD], plan)
