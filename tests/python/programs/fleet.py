"""Runs the script's processes, and restarts those that die, as torchrun would."""

import faulthandler
import itertools
import os
import signal
import sys
import time
import traceback
from multiprocessing.connection import wait
from pathlib import Path
from typing import NamedTuple

import torch

import paceline
from programs.audit import Audit, last_push_time, saved_pushes
from programs.breaking import BreakingScript, WasRefused
from programs.faults import Points
from programs.model import OPERATORS_RATE
from programs.processes import FORK, die_with_parent
from programs.script import Script
from programs.stalls import Stalls

# With no saved push. It is below start_timeout, so a wait that only that would end is a failure.
HANG_SECONDS = 100
_START_AGAIN = 75


class Launch(NamedTuple):
    """One process of the script."""

    job: Path
    folder: Path
    epochs: range
    rank: int
    seed: int  # No other process has it.
    is_victim: bool


def _script(program, launch):
    audit, points = Audit(program, launch), Points(program, launch)
    audit.install()
    if program.breach and launch.is_victim:
        return BreakingScript(program, launch, audit)
    script = Script(program, launch, audit, points)
    points.install(lambda: script.worker.name)
    return script


def _work(program, launch):
    die_with_parent()
    os.dup2(os.open(launch.folder / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    faulthandler.register(signal.SIGUSR1, 2, all_threads=False)
    try:
        torch.save(
            _script(program, launch).run(), launch.folder / f"{launch.epochs[0]}-{launch.rank}.pt"
        )
    except BaseException as error:
        is_rollback = isinstance(error, paceline.RolledBack) and program.fault == "rollback"
        if is_rollback or isinstance(error, WasRefused):
            os._exit(_START_AGAIN)
        print(f"rank {launch.rank}:", traceback.format_exc(), file=sys.stderr, flush=True)
        os._exit(1)
    os._exit(0)


class Fleet:
    def __init__(self, program, job, folder):
        self._program, self._job, self._folder = program, job, folder
        self._seeds, self._running = itertools.count(1), {}
        self._stalls, self._saved = Stalls(), set()

    @property
    def has_struck(self):
        return (self._folder / "struck").exists()

    def run(self):
        """Gives each day's results, by rank."""
        try:
            return [self._run_day(epochs) for epochs in self._program.days]
        finally:
            self._stalls.end()
            self._kill_all()

    def _run_day(self, epochs):
        program, self._epochs = self._program, epochs
        if program.operator and epochs[0]:
            paceline.set_lr(OPERATORS_RATE, self._job)
        late = None
        if program.fault == "late" and not self.has_struck:
            late = self._late_rank()
        for rank in range(program.workers):
            if rank != late:
                is_struck = program.fault and (program.fault == "slow" or not self.has_struck)
                self._start(rank, is_victim=is_struck and rank == self._victim(late))
        began = counted_at = time.time()
        while self._running or late is not None:
            if late is not None and (self.has_struck or not self._running):
                self._start(late)
                (self._folder / "joined").touch()
                late = None
            wait([it.sentinel for it in self._running.values()], 0.01)
            self._restart_the_dead()
            if program.stalls:
                self._stalls.advance()
            if time.time() > max(began, last_push_time(self._folder)) + HANG_SECONDS:
                self._fail_as_hung()
            if time.time() > counted_at + HANG_SECONDS:
                self._require_a_saved_push()
                counted_at = time.time()
        paths = [self._folder / f"{epochs[0]}-{rank}.pt" for rank in range(program.workers)]
        return [torch.load(path) for path in paths]

    def _late_rank(self):
        """The others would only wait for rank 0."""
        return self._program.workers - 1

    def _victim(self, late):
        return 0 if self._program.victim == late else self._program.victim

    def _start(self, rank, is_victim=False):
        launch = Launch(self._job, self._folder, self._epochs, rank, next(self._seeds), is_victim)
        self._running[rank] = FORK.Process(target=_work, args=(self._program, launch))
        self._running[rank].start()

    def _restart_the_dead(self):
        for rank in list(self._running):
            code = self._running[rank].exitcode
            if code == 0:
                del self._running[rank]
            elif code == -signal.SIGKILL and self._program.fault == "kill_all":
                for each in self._kill_all():
                    self._start(each)
            elif code in (-signal.SIGKILL, _START_AGAIN):
                self._start(rank)
            else:
                assert code is None, f"rank {rank} ended with {code}\n{self._log()}"

    def _kill_all(self):
        running, self._running = self._running, {}
        for process in running.values():
            process.kill()
        for process in running.values():
            process.join()
        return list(running)

    def _require_a_saved_push(self):
        """Steps that are dropped for ever are a hang too."""
        self._stalls.end()
        before, self._saved = self._saved, saved_pushes(self._job, self._folder)
        if self._saved == before:
            self._fail_as_hung()

    def _fail_as_hung(self):
        for process in self._running.values():
            os.kill(process.pid, signal.SIGUSR1)  # It prints where it is.
            time.sleep(0.2)
        raise AssertionError(f"ranks {list(self._running)} hang\n{self._log()}")

    def _log(self):
        return (self._folder / "log").read_text()[-6000:]
