"""How a script ends: with 0 if its promise holds, BROKEN if not, and anything else on a mishap."""

import os
import sys
import tempfile
import time
import traceback
from pathlib import Path

import paceline

BROKEN = 10
NO_VERDICT = 2
CONTROL = "--control" in sys.argv
ON_FAILURE = []  # Functions that print what may explain it.


def need(ok, what):
    if not ok:
        raise RuntimeError(f"set-up failed: {what}")


def wait_until(test, what, seconds=120):
    """`need`, for what a busy machine brings about later."""
    end = time.monotonic() + seconds
    while not test():
        need(time.monotonic() < end, what)
        time.sleep(0.2)


def conclude(main, *arguments):
    """`main` returns true if the promise is broken, or NO_VERDICT."""
    try:
        result = main(*arguments)
        code = NO_VERDICT if result == NO_VERDICT else BROKEN if result else 0
    except BaseException:
        traceback.print_exc(file=sys.stdout)
        code = NO_VERDICT
    try:
        for explain in ON_FAILURE if code else []:
            explain()
    finally:
        sys.stdout.flush()
        # A bug may leave threads hanging. All processes end with the script's namespace.
        os._exit(code)


def in_folder(main):
    return bool(main(tempfile.mkdtemp()))


def on_cluster(main):
    with paceline.local_cluster(1, replicas=1) as job:
        return bool(main(job, Path(tempfile.mkdtemp()), CONTROL))


def on_patient_cluster(main):
    """`on_cluster`, for a script in which no worker may be given up."""
    with paceline.local_cluster(1, replicas=1, silent_timeout=60, idle_timeout=60) as job:
        return bool(main(job, Path(tempfile.mkdtemp()), CONTROL))
