"""The points at which a fault can strike a worker, and the faults."""

import os
import random
import signal
import time

import paceline
from paceline import _native
from programs import cluster

# The calls that write to the job. A fault may come on either side of one.
_WRITES = {
    *("worker_declare", "worker_declare_since", "worker_allocate", "worker_load", "loader_finish"),
    *("worker_assign", "worker_assign_if", "worker_next_in_pass", "worker_survey"),
    *("worker_take_seat", "worker_leave_seat", "worker_barrier", "worker_leave_barrier"),
    *("step_push_tuned", "worker_stop_job", "worker_clear_stop", "worker_close"),
}
_SLOW_SECONDS = 0.01
_MOST_WRITES_OF_A_RESTART = 24


def has_struck(folder):
    return (folder / "struck").exists()


def _await(path):
    while not path.exists():
        time.sleep(0.002)


class Points:
    """Of one process. These do nothing."""

    def __init__(self, program, launch):
        self.program, self.launch, self.statement = program, launch, launch.run.first

    def install(self, worker):
        self.worker, call = worker, _native.call

        def calling(name, *arguments, **options):
            if name in _WRITES:
                self()
            call(name, *arguments, **options)
            if name in _WRITES:
                self("written")

        _native.call = calling

    def enter(self, statement):
        self.statement = statement

    def __call__(self, place=None):
        pass

    def note_strike(self):
        (self.launch.folder / "struck").touch()


class Crash(Points):
    """Kills the victim after its write of that number, and its restart after a drawn one."""

    def __init__(self, program, launch):
        super().__init__(program, launch)
        self._writes = launch.folder / "writes"  # They are counted through both runs.
        self._left = random.Random(program.crash).randint(1, _MOST_WRITES_OF_A_RESTART)

    def __call__(self, place=None):
        if place != "written" or self.launch.rank != self.program.victim:
            return
        folder = self.launch.folder
        if not has_struck(folder):
            with self._writes.open("a") as file:
                file.write("w")
            if self._writes.stat().st_size == self.program.crash:
                self.note_strike()
                os.kill(os.getpid(), signal.SIGKILL)
        elif not (folder / "struck again").exists():
            self._left -= 1
            if self._left == 0:
                (folder / "struck again").touch()
                os.kill(os.getpid(), signal.SIGKILL)


class Fault(Points):
    """Strikes the victim some points after it has come to a statement, or else at the run's end."""

    def __init__(self, program, launch):
        super().__init__(program, launch)
        run, self._left = launch.run, program.depth
        is_due = run.first <= program.struck_statement <= run.last and not has_struck(launch.folder)
        self._is_due, self._has_checkpoint = is_due, False

    def __call__(self, place=None):
        program, launch = self.program, self.launch
        if program.fault == "slow":
            if launch.is_victim:
                self.note_strike()
                time.sleep(_SLOW_SECONDS)
        elif self._is_due and launch.is_victim:
            self._approach(place)
        elif self._is_due and program.fault == "rollback" and place == "end":
            _await(launch.folder / "rolled back")  # Nobody would start an ended rank again.

    def _approach(self, place):
        program, launch = self.program, self.launch
        is_near = self.statement >= program.struck_statement - program.percent % 3
        if program.fault == "rollback" and is_near and not self._has_checkpoint:
            self._has_checkpoint = True
            cluster.command(launch.job, "checkpoint", launch.folder / "checkpoint")
        self._left -= self.statement >= program.struck_statement and program.place in (None, place)
        if self._left < 0 or place == "end":
            self._is_due = False
            self.note_strike()
            self._strike()

    def _strike(self):
        fault, launch = self.program.fault, self.launch
        if fault == "evict":
            cluster.command(launch.job, "evict", self.worker.name)
        elif fault == "rollback":
            paceline.restore(launch.folder / "checkpoint", launch.job, replace=True)
            (launch.folder / "rolled back").touch()
        elif fault == "late":  # The fleet starts the last worker when it sees the strike.
            _await(launch.folder / "joined")
        else:
            os.kill(os.getpid(), signal.SIGKILL)


def points_of(program, launch):
    kind = Crash if program.crash else Points if program.fault in (None, "breach") else Fault
    return kind(program, launch)
