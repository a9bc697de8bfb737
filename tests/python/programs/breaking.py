"""The script with one breach in it. Once that is refused, the script is run without.

So the usual checks show that the job took nothing wrong, and that the batch came again.
"""

import re

import paceline
from programs import cluster
from programs.breaches import BREACHES, NextBatch
from programs.faults import Points
from programs.refusals import describe
from programs.script import Script

# How often every worker comes to each place, at least.
_VISITS = {"arguments": 1, "loop": 2, "batch": 3, "backward": 3, "step": 3, "end": 1}
_DEFAULT_TIMEOUTS = "silent_timeout=1", "idle_timeout=10", "stuck_timeout=10"


class WasRefused(Exception):
    """The process ends, and the mended script takes its place."""


class _BreakingPoints(Points):
    def __init__(self, program, launch, script):
        super().__init__(program, launch)
        self._breach, self._script = BREACHES[program.breach], script
        self.visits_left = 1 + program.percent % _VISITS[self._breach.place]

    def __call__(self, place=None):
        if place == self._breach.place:
            self.visits_left -= 1
            if self.visits_left == 0:
                self.note_strike()
                self._breach.commit(self._script)


class BreakingScript(Script):
    def __init__(self, program, launch, audit):
        super().__init__(program, launch, audit, _BreakingPoints(program, launch, self))
        self._breach, self._was_refused = BREACHES[program.breach], False

    def main(self):
        try:
            result = super().main()
        except paceline.InvalidArgument as error:
            self._judge_refusal(error)
            # The job has waited for this worker, so that the others left it its visits.
            cluster.command(self.launch.job, "set", *_DEFAULT_TIMEOUTS)
            raise WasRefused from error
        assert self._was_refused, f"{self.program.breach} was not refused"
        return result

    def train_on(self, *arguments):
        try:
            super().train_on(*arguments)
        except paceline.InvalidArgument as error:
            if not (self.program.goes_on and self._breach.can_go_on):
                raise
            self._judge_refusal(error)
            self.optimizer.refresh()
            super().train_on(*arguments)

    def train_batch(self, *arguments):
        try:
            super().train_batch(*arguments)
        except NextBatch:
            return

    def _judge_refusal(self, error):
        assert self.point.visits_left <= 0, "a script that keeps the rules was refused"
        assert not self._was_refused, "the script was refused again, though it has mended its ways"
        assert re.search(self._breach.advice, str(error)), f"it does not say {self._breach.advice}"
        self._was_refused = True
        (self.launch.folder / "refusal").write_text(describe(error))
