"""Declared ranks begin and end a loop over their own batches together. A pass needs no meeting."""

import weakref
from collections import Counter
from collections.abc import Callable

import paceline
from paceline._errors import InvalidArgument
from paceline._records import new_mark
from paceline.torch.state.async_saves import has_peers
from paceline.torch.state.course import Course
from paceline.torch.state.meeting import Meeting

# By run, the loops over batches with no name that each worker has begun, with any optimizer.
_begun: weakref.WeakKeyDictionary[paceline.Worker, Counter[str]] = weakref.WeakKeyDictionary()
_LENGTH, _END, _PLACES = 1, 2, 3  # Where ranks meet, after a loop's beginning.


class Ends:
    """Ranks wait for each other while they live. `awaited` gives those to wait for even if dead."""

    def __init__(
        self, course: Course, place: str, awaited: Callable[[], list[int]] | None = None
    ) -> None:
        self._records, self._awaited, self._number = course.records, awaited, 0
        self._course, self._meeting = course, Meeting(course.records, place, course.rank)
        self.is_declared = course.workers > 1 and course.rank in range(course.workers)

    def begin(self) -> None:
        """Only in lockstep would steps that a rank takes alone give another result."""
        if not self._meets():
            return
        if self._records.observer.read({}, timeout=self._records.timeout).bound == 0:
            self._wait_at(self._number)
        else:
            self._meeting.join()

    def have_length(self) -> None:
        """This rank has stepped on its last batch, unless one is dropped. It does not wait."""
        if self._meets():
            self._meeting.come_to(self._number + _LENGTH)

    def await_lengths(self) -> None:
        if self._meets():
            self._wait_at(self._number + _LENGTH)

    def leave(self) -> None:
        """At a break that ends the loop for good. It does not wait."""
        if self._meets():
            self._meeting.come_to(self._number + _END)

    def finish(self) -> None:
        if self._meets():
            self._wait_at(self._number + _END)
            self._meeting.leave()

    def _meets(self) -> bool:
        return self.is_declared and not self._records.worker._has_left

    def _wait_at(self, number: int) -> None:
        if not self._records.worker.stopped:
            needed = self._awaited() if self._awaited else []
            self._meeting.wait_at(number, self._is_needless, needed_ranks=needed)

    def _is_needless(self) -> bool:
        records, awaited = self._records, self._awaited
        if awaited and records.worker.rolled_back_at > records.since:
            raise records.rolled_back("the end of this rank's batches")
        if records.worker.stopped or awaited is None:
            return records.worker.stopped
        self._course.require_not_gone(ranks := awaited())
        return not ranks


class ResumingEnds(Ends):
    """Of sources that resume themselves. A late or dead rank has batches left, so it is awaited."""

    def __init__(self, course: Course, place: str) -> None:
        super().__init__(course, place)
        self._ends = [f"end of {place} on rank {it}" for it in range(course.workers)]
        self._rank, self._launch = course.rank or 0, f"launch in {place} on rank {course.rank}"
        self._is_noted = False

    def is_resumed(self) -> bool:
        """Whether an earlier launch has failed amid this loop. Only collectives need to know."""
        self._is_noted = has_peers()
        return self._is_noted and not self._course.is_first_launch(self._launch)

    def note_orderly(self, is_orderly: bool = True) -> None:
        if self._is_noted and is_orderly and not self._records.worker.stopped:
            self._records.put(self._course.in_run(self._launch), None)
        self._is_noted = False

    def begin(self) -> None:
        """If all have ended it in an earlier launch, only those that live can be told apart."""
        if self._meets() and self._unended_ranks():
            self._awaited = self._unended_ranks
        super().begin()

    def finish(self) -> None:
        if self._meets() and not self._records.worker.stopped:
            self._records.put(self._ends[self._rank], True)
        super().finish()
        self.note_orderly()

    def _unended_ranks(self) -> list[int]:
        ended = self._records.get_each(self._ends)
        return [rank for rank, end in enumerate(self._ends) if end not in ended]


class UnnamedEnds(Ends):
    """No restart comes to these loops, so a dead rank is not awaited, but a late one is.

    The ranks keep their seats from each of these loops to the next.
    """

    def __init__(self, course: Course) -> None:
        self._record = course.in_run("end of batches with no name")
        super().__init__(course, self._record)
        self._begun, self._run = _begun.setdefault(course.records.worker, Counter()), course.run
        self._number = _PLACES * self._begun[self._run]
        self._last_end: int | None = None  # A mark that ranks draw anew as they go on.
        self._has_come = False  # To the loop's end.

    def begin(self) -> None:
        if self._meets():
            if not self._number:
                self._await_late_ranks()
            self._wait_at(self._number)
            self._last_end = self._records.get(self._record)
        self._begun[self._run] += 1

    def leave(self) -> None:
        self._has_come = True
        super().leave()

    def finish(self) -> None:
        records = self._records
        if not self._meets() or records.worker.stopped:
            return
        has_come, self._has_come = self._has_come, True
        if not has_come and records.get(self._record) not in (self._last_end, None):
            raise InvalidArgument(
                "the other ranks have taken this one for dead, and have ended this loop without "
                "its last batches. The job has them now, but what those ranks have read lacks "
                "them. For ranks to wait through any pause, give a source with state_dict()"
            )
        self._wait_at(self._number + _END)
        records.put(self._record, new_mark())

    def _await_late_ranks(self) -> None:
        """All meet once in a run, and again if a rollback undoes that. Then all start again."""
        course, records = self._course, self._records
        met = course.in_run("start of batches with no name")
        self._meeting.come_to(0)
        if not records.get(met):
            start = Meeting(records, met, course.rank)
            start.wait_at(
                0, lambda: self._is_needless() or records.get(met), needed_seats=course.workers
            )
            if not records.worker.stopped:
                records.put(met, True)
            start.leave()
        if not records.worker.stopped:
            course.rollbacks.note_record("the start of its batches", met)

    def _is_needless(self) -> bool:
        if self._has_come:
            self._course.rollbacks.require_none("the end of this rank's batches")
        self._course.rollbacks.follow()
        return self._records.worker.stopped
