"""A restart passes over its own batches that an edit has followed, if it knows them again."""

from functools import partial
from typing import Any

from paceline._batch_loop import BatchLoop
from paceline.torch.loop import digests
from paceline.torch.loop.hashes import Hasher
from paceline.torch.loop.sizes import begins_afresh, length_of

_MOST_BATCHES = 2**20  # Of a stream's loop. Later ones are trained again.


class Recall:
    """Other batches may be ones that the earlier launch had left to a later loop."""

    def __init__(self, batches: Any, loop: BatchLoop) -> None:
        self._loop, self._is_stream = loop, not begins_afresh(batches)
        self._source = digests.Digests() if self._is_stream else digests.of_source(batches)
        self.rows = self._source.in_any_order
        self._length = length_of(batches) if self.rows else None
        self._digest_of = partial(digests.of_batch, hasher=Hasher())
        self._passed: list[str] = []
        self._stands_at_retry = False  # It has passed over all of a loop that was left.
        self._drawn: dict[int, str | None] = {}  # By their numbers in the stream.
        if self._is_stream:
            loop.before_hand_out = self._note

    def pass_over(self, earlier: dict[str, Any]) -> bool:
        """`earlier` is what had() gave, if the job has that. True if the loop is to end at once."""
        if not self._is_stream:
            if (whole := earlier.get("whole")) is not None and whole in self._source:
                self._passed.append(whole)
            return bool(self._passed)
        self._stands_at_retry = False
        for digest in earlier.get("batches", ()):
            if digest is None or not self._loop.pass_over(self._digest_of, digest):
                return False
            self._passed.append(digest)
        self._stands_at_retry = bool(earlier.get("was_left"))
        return self._stands_at_retry

    def pass_over_retry(self, earlier: dict[str, Any]) -> None:
        """One that this launch lacks may have gone on in the stream, as may later loops."""
        if self._stands_at_retry:
            self.pass_over(earlier)

    def had(self, has_run_out: bool) -> dict[str, Any]:
        """As the loop closes."""
        if not self._is_stream:
            return {"whole": self._passed[0] if self._passed else self._of_source(has_run_out)}
        self._loop.before_hand_out = None
        left = self._loop.unpushed_numbers()
        batches = [*self._passed, *(it for at, it in sorted(self._drawn.items()) if at not in left)]
        was_left = not has_run_out and len(self._drawn) < _MOST_BATCHES
        return {"batches": batches, "was_left": was_left}

    def _of_source(self, has_run_out: bool) -> str | None:
        """A loop that is left early would have had other rows in another order."""
        has_had_all = has_run_out or self._loop.batches_used() == self._length
        return self.rows if has_had_all else self._source.in_order

    def _note(self, number: int, batch: Any) -> None:
        if len(self._drawn) < _MOST_BATCHES:
            self._drawn[number] = self._digest_of(batch)
