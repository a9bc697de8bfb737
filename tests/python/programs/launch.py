"""One process of the script."""

import faulthandler
import os
import signal
import sys
import traceback
from pathlib import Path
from typing import NamedTuple

import torch

import paceline
from programs.audit import Audit
from programs.breaking import BreakingScript, WasRefused
from programs.faults import points_of
from programs.processes import die_with_parent
from programs.refusals import describe
from programs.script import Script
from programs.shape import Run

START_AGAIN, REFUSED = 75, 76  # Exit codes.


class Launch(NamedTuple):
    job: Path
    folder: Path
    run: Run
    rank: int
    seed: int  # No other process has it.
    is_victim: bool
    takes_over: bool
    misuse: str | None

    @property
    def outcome(self):
        """The file with the script's result, or with the text of its refusal."""
        return self.folder / f"outcome {self.seed}"


def _script(program, launch):
    audit = Audit(program, launch)
    audit.install()
    if program.breach and launch.is_victim:
        return BreakingScript(program, launch, audit)
    return Script(program, launch, audit, points_of(program, launch))


def work(program, launch):
    die_with_parent()
    os.dup2(os.open(launch.folder / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    faulthandler.register(signal.SIGUSR1, 2, all_threads=False)
    try:
        torch.save(_script(program, launch).main(), launch.outcome)
    except BaseException as error:
        is_rollback = isinstance(error, paceline.RolledBack) and program.fault == "rollback"
        if is_rollback or isinstance(error, WasRefused):
            os._exit(START_AGAIN)
        print(f"rank {launch.rank}:", traceback.format_exc(), file=sys.stderr, flush=True)
        torch.save(describe(error), launch.outcome)
        is_refusal = isinstance(error, paceline.InvalidArgument | paceline.StepDropped)
        os._exit(REFUSED if is_refusal else 1)
    os._exit(0)
