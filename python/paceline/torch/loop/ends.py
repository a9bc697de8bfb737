"""Declared ranks end a loop over their own batches together."""

from paceline.torch.loop.rig import Rig
from paceline.torch.state.meeting import Meeting


class Ends:
    def __init__(self, rig: Rig) -> None:
        course = rig.course
        self._rig, self._loops = rig, 0
        self._meeting = Meeting(course.records, course.in_run("ends of loops"), course.rank)

    def begin(self) -> None:
        """Ranks that wait for this one then give up their clocks."""
        if self._rig.workers > 1:
            self._meeting.come_to(self._loops)
        self._loops += 1

    def meet(self, has_stepped: bool) -> None:
        rig, worker, ticket = self._rig, self._rig.worker, self._rig.mirror.ticket
        if ticket is not None and has_stepped and not worker.stopped:
            ticket.wait(rig.course.records.timeout)  # A drop can no longer be repeated.
        if rig.workers > 1 and not worker.stopped and not worker._has_left:
            self._meeting.wait_at(self._loops, lambda: worker.stopped, needed_seats=rig.workers)
