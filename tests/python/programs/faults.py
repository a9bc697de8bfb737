"""The points at which a fault can strike a worker, and the faults."""

import os
import re
import signal
import time

import paceline
from paceline import _native
from programs import cluster
from programs.program import BATCH, EPOCHS, ITEMS

# Besides the script's own points, a fault may come before or after one of these calls.
_CALLS = ("worker_assign_if", "worker_take_seat", "step_push_tuned")
_SLOW_SECONDS = 0.01


def least_points(program):
    """About how many points a worker passes if it gets its share of the batches."""
    batches = ITEMS // BATCH // program.workers
    steps = batches // program.k
    in_loop = (batches + steps if program.has_parts else 2 * batches) + 3 * steps
    edits = {None: 0, "both": 2}.get(program.edit, 1)
    epochs = 2 if program.stop else EPOCHS
    return 4 + epochs * (in_loop + 6 + 4 * program.in_epochs) + 2 * 6 * edits


def note_closing(launch, name):
    """It comes before close(), so the job cannot know of an end that has no note."""
    (launch.folder / f"closing-{launch.epochs[0]}-{launch.seed}").write_text(name)


def _names_ended_ranks(refusal, launch):
    named = re.search(r"workers that have ended \((.+?)\), and", str(refusal))
    ended = {path.read_text() for path in launch.folder.glob(f"closing-{launch.epochs[0]}-*")}
    return named is not None and set(named[1].split(", ")) <= ended


class Points:
    """Counts the points of the victim's first life, and strikes at one."""

    def __init__(self, program, launch):
        self._program, self._launch, self._count = program, launch, 0
        reach = least_points(program) // (2 if program.place else 1)
        self._strikes_at, self._has_struck = 2 + reach * program.percent // 100, False

    def install(self, worker_name):
        self._worker_name = worker_name
        call = _native.call

        def calling(name, *arguments, **options):
            if name in _CALLS:
                self()
            call(name, *arguments, **options)
            if name in _CALLS:
                self()

        _native.call = calling

    def __call__(self, place=None):
        fault, launch = self._program.fault, self._launch
        if self._has_struck or not launch.is_victim:
            return
        self._count += 1
        if fault == "slow":
            self._note_strike()
            time.sleep(_SLOW_SECONDS)
        elif fault == "rollback" and self._count == self._strikes_at // 2:
            cluster.command(launch.job, "checkpoint", launch.folder / "saved")
        elif self._count >= self._strikes_at and self._program.place in (None, place):
            self._has_struck = True
            self._note_strike()
            self._strike(fault)

    def _note_strike(self):
        (self._launch.folder / "struck").touch()

    def _strike(self, fault):
        launch = self._launch
        if fault == "evict":
            cluster.command(launch.job, "evict", self._worker_name())
        elif fault == "rollback":
            try:
                paceline.restore(launch.folder / "saved", launch.job, replace=True)
            except paceline.InvalidArgument as refusal:  # Nobody starts an ended rank again.
                if self._program.is_shared or not _names_ended_ranks(refusal, launch):
                    raise
        elif fault == "late":  # The fleet starts the last worker when it sees the strike.
            while not (launch.folder / "joined").exists():
                time.sleep(0.002)
        else:
            os.kill(os.getpid(), signal.SIGKILL)
