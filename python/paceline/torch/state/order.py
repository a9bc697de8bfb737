"""What may follow what in a script. It refuses whatever a restart could not do alike."""

import copy
from collections.abc import Callable
from dataclasses import dataclass

from paceline._errors import Error, InvalidArgument
from paceline.torch.model.mirror import Mirror
from paceline.torch.state.declared import Declared, Kind
from paceline.torch.state.rank import Seat
from paceline.torch.state.reads import Reads
from paceline.torch.state.rollbacks import Rollbacks
from paceline.torch.state.runs import Run
from paceline.torch.state.trail import Trail


@dataclass
class Order:
    trail: Trail
    run: Run
    seat: Seat
    rollbacks: Rollbacks
    mirror: Mirror
    reads: Reads
    close_loop: Callable[[], None]  # Ends one that the script has left by a break.

    def go_on(self, loop: Declared | None = None) -> None:
        """To a loop, or else to an edit or epochs()."""
        trail = self.trail
        if self.mirror.is_editing:
            raise InvalidArgument("end the block of editing() first")
        end = None if trail.left is None else trail.left.end
        if isinstance(end, Error):
            raise copy.copy(end)
        self.finish_loops(but=loop)
        self.mirror.require_unchanged()
        is_unnamed = loop is not None and loop.kind is Kind.UNNAMED
        can_restart = self.run.resume and trail.can_restart and not is_unnamed
        if can_restart and (trail.has_read or self.reads.has_read):
            raise InvalidArgument(
                "the script has read the model and now trains on, and a restart would read later "
                "weights there. Write `for epoch in optimizer.epochs(name, count, state)`, and "
                "validate or save after the epoch's last loop. If it is only for a log, read it in "
                "`with optimizer.paused():`. If the script is never restarted, write "
                "Optimizer(..., resume=False)"
            )
        if end is not None:
            end()
            trail.left = None

    def finish_loops(self, but: Declared | None = None) -> None:
        self.close_loop()
        self.reads.catch_up()
        if self.trail.open is not None and not (but and but.is_same_as(self.trail.open)):
            raise self.refusal_of_open_loop()

    def refusal_of_open_loop(self) -> InvalidArgument:
        assert self.trail.open is not None
        label = self.trail.open.label
        if self.mirror.worker.stopped:
            return InvalidArgument(
                f"a stop has ended {label} early, and a restart would go on in it. Write "
                "`if not worker.stopped:` above what follows"
            )
        return InvalidArgument(
            f"the script has left {label} before its end, so a restart would go on in it. Only the "
            "same loop may follow. To train a part of a pass, write steps(..., limit=N). If the "
            "script is never restarted, write Optimizer(..., resume=False)"
        )

    def keep_place(self) -> None:
        """The job may have been rolled back, or have taken this worker for dead."""
        self.rollbacks.follow()
        self.seat.keep()
        self.run.keep_turn()
