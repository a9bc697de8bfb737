"""Runs the script's processes, and restarts those that die, as torchrun would."""

import itertools
import math
import os
import re
import signal
import time
from multiprocessing.connection import wait
from typing import NamedTuple

import torch

import paceline
from paceline._stored_model import Stored
from programs import data, faults
from programs.audit import last_push_time, saved_pushes
from programs.launch import REFUSED, START_AGAIN, Launch, work
from programs.model import OPERATORS_RATE
from programs.processes import FORK
from programs.shape import Epochs
from programs.stalls import Stalls

# With no saved push. It is below start_timeout, so a wait that only that would end is a failure.
HANG_SECONDS = 100
_LATE_SECONDS = 2  # The others may be waiting for the late worker, so it comes then at the latest.


class Refused(Exception):
    """An illegal program has ended with an error."""


class Ending(NamedTuple):
    """Of one run."""

    results: list  # The rank, weights and state of each launch that came to the script's end.
    is_cut_short: bool
    misuse: str | None  # Of its last launch.
    operators_from: float  # The clock from which `paceline lr` counts.


class Fleet:
    def __init__(self, program, job, folder):
        self._program, self._job, self._folder = program, job, folder
        self._seeds, self._running = itertools.count(1), {}
        self._stalls, self._saved = Stalls(), set()
        self._takes_over = False

    @property
    def has_struck(self):
        return faults.has_struck(self._folder)

    def run(self):
        """Gives each run's Ending."""
        try:
            endings = [self._carry_out(run) for run in self._program.runs]
            if self._program.misuse == "old_run":
                endings[0].results.extend(self._carry_out_again(self._program.runs[0]))
            return endings
        finally:
            self._stalls.end()
            self._kill_all()

    def _carry_out(self, run):
        program = self._program
        self._run, self._results, self._launches, self._misuse = run, [], [], None
        data.write_files(program, run, self._folder)
        boundary = math.inf
        if program.operator and run.number and self._has_model():
            boundary = paceline.set_lr(OPERATORS_RATE, self._job)["boundary"]
        has_ended = self._launch_all()
        if has_ended and program.launched_twice:
            self._launch_all()
        is_open = any(isinstance(it, Epochs) and it.is_left_open for it in run.units)
        self._takes_over = is_open or not has_ended
        return Ending(self._results, not has_ended, self._misuse, boundary)

    def _has_model(self):
        """A run that is abandoned within its start leaves no rates to change."""
        with paceline.observe(self._job) as observer:
            return Stored.in_job(observer).model is not None

    def _carry_out_again(self, run):
        self._run, self._results = run, []
        self._launch_all()
        return self._results

    def _launch_all(self):
        """Gives false if the run is cut short."""
        program, run, late = self._program, self._run, None
        is_due = program.fault in ("slow", "breach") or program.struck_statement <= run.last
        is_due = is_due and program.fault and (program.fault == "slow" or not self.has_struck)
        if program.fault == "late" and is_due:
            late = program.workers - 1  # The others would only wait for rank 0.
        victim = 0 if program.victim == late else program.victim
        for rank in range(program.workers):
            if rank != late:
                self._start(rank, is_victim=bool(is_due) and rank == victim)
        began = counted_at = time.time()
        while self._running or late is not None:
            idle = time.time() - max(began, last_push_time(self._folder))
            if late is not None and (self.has_struck or idle > _LATE_SECONDS):
                self._start(late)
                (self._folder / "joined").touch()
                late = None
            wait([process.sentinel for process, _ in self._running.values()], 0.01)
            if not all(self._tend(rank) for rank in list(self._running)):
                self._kill_all()
                return False
            if program.stalls:
                self._stalls.advance()
            if idle > HANG_SECONDS:
                self._fail_as_hung()
            if time.time() > counted_at + HANG_SECONDS:
                self._require_a_saved_push()
                counted_at = time.time()
        return True

    def _start(self, rank, is_victim=False):
        options = is_victim, self._takes_over, self._misuse
        launch = Launch(self._job, self._folder, self._run, rank, next(self._seeds), *options)
        process = FORK.Process(
            target=work, args=(self._program.as_relaunched(self._misuse), launch)
        )
        process.start()
        self._running[rank] = process, launch
        self._launches.append(rank)

    def _tend(self, rank):
        """Gives false if the run goes no further."""
        (process, launch), fault = self._running[rank], self._program.fault
        code = process.exitcode
        is_killed = code == -signal.SIGKILL
        if code == 0:
            self._results.append((rank, *torch.load(launch.outcome)))
        if code == 0 or (is_killed and fault == "lost"):
            del self._running[rank]
        elif is_killed and fault == "abandoned":
            return False
        elif is_killed and fault == "kill_all":
            self._misuse = self._program.misuse
            for each in self._kill_all():
                self._start(each)
        elif is_killed or code == START_AGAIN:
            self._start(rank)
        elif code == REFUSED:
            self._judge_refusal(rank, torch.load(launch.outcome))
            return False
        else:
            assert code is None, f"rank {rank} ended with {code}\n{self._log()}"
        return True

    def _judge_refusal(self, rank, text):
        """A legal program may only be refused a second launch that it could not resume."""
        if self._program.is_illegal:
            raise Refused(text)
        has_unnamed_loop = any(it.word == "unnamed" for it in self._run.statements)
        cure = "resumes_itself" if self._program.resumes else "resume=False"
        may_refuse = has_unnamed_loop or not self._program.resumes
        is_right = may_refuse and self._launches.count(rank) > 1 and re.search(cure, text)
        assert is_right, f"rank {rank} was refused\n{self._log()}{text}"

    def _kill_all(self):
        running, self._running = self._running, {}
        for process, _ in running.values():
            process.kill()
        for process, _ in running.values():
            process.join()
        return list(running)

    def _require_a_saved_push(self):
        """Steps that are dropped for ever are a hang too."""
        self._stalls.end()
        before, self._saved = self._saved, saved_pushes(self._job, self._folder)
        if self._saved == before:
            self._fail_as_hung()

    def _fail_as_hung(self):
        for process, _ in self._running.values():
            os.kill(process.pid, signal.SIGUSR1)  # It prints where it is.
            time.sleep(0.2)
        raise AssertionError(f"ranks {list(self._running)} hang\n{self._log()}")

    def _log(self):
        return (self._folder / "log").read_text()[-6000:]
