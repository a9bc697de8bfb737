"""Declared ranks begin and end a loop over their own batches together. A pass needs no meeting."""

import weakref
from collections import Counter
from collections.abc import Callable

import paceline
from paceline.torch.state.course import Course
from paceline.torch.state.meeting import Meeting

# By run, the loops over batches with no name that each worker has begun, with any optimizer.
_begun: weakref.WeakKeyDictionary[paceline.Worker, Counter[str]] = weakref.WeakKeyDictionary()


class Ends:
    """They wait for each other while they live. `awaited` gives ranks to wait for even if dead."""

    def __init__(
        self, course: Course, place: str, awaited: Callable[[], list[int]] | None = None
    ) -> None:
        self._records, self._awaited, self._number = course.records, awaited, 0
        self._meeting = Meeting(course.records, place, course.rank)
        self._is_declared = course.workers > 1 and course.rank in range(course.workers)

    def begin(self) -> None:
        self._wait_at(self._number)

    def leave(self) -> None:
        """At a break that ends the loop for good. It does not wait."""
        if self._meets():
            self._meeting.come_to(self._number + 1)

    def finish(self) -> None:
        self._wait_at(self._number + 1)
        self._release()

    def _release(self) -> None:
        if self._meets():
            self._meeting.leave()

    def _meets(self) -> bool:
        return self._is_declared and not self._records.worker._has_left

    def _wait_at(self, number: int, **needs: object) -> None:
        records, awaited = self._records, self._awaited
        if not self._meets() or records.worker.stopped:
            return
        if awaited is None:
            self._meeting.wait_at(number, lambda: records.worker.stopped, **needs)
            return

        def is_needless() -> bool:
            if records.worker.rolled_back_at > records.since:
                raise records.rolled_back("the end of this rank's batches")
            return records.worker.stopped or not awaited()

        self._meeting.wait_at(number, is_needless, needed_ranks=awaited())


class UnnamedEnds(Ends):
    """No restart comes to these loops, so a dead rank is not awaited, but a late one is.

    The ranks keep their seats from each of these loops to the next.
    """

    def __init__(self, course: Course) -> None:
        super().__init__(course, course.in_run("batches with no name"))
        self._begun, self._run = _begun.setdefault(course.records.worker, Counter()), course.run
        self._number = 2 * self._begun[self._run]
        self._ranks = 0 if self._number else course.workers

    def begin(self) -> None:
        self._wait_at(self._number, needed_seats=self._ranks)
        self._begun[self._run] += 1

    def _release(self) -> None:
        return
