"""Runs `paceline train` and `paceline predict`."""

import subprocess
from pathlib import Path

import paceline

from verdict import need

OLD_MODELS = Path(__file__).parents[2] / "formats" / "cells-0.8.0.tar.xz"


def cli(job, *words):
    command = ["paceline", *map(str, words), "--job", job]
    return subprocess.run(command, capture_output=True, text=True)


def ok(job, *words):
    done = cli(job, *words)
    need(done.returncode == 0, done.stderr)
    return done.stdout


def refused(job, cause, *words):
    """Whether the command ends with an error that has these words, and prints no result."""
    done = cli(job, *words)
    print(*words, "->", done.returncode, done.stderr[-400:])
    return done.returncode == 2 and cause in done.stderr and not done.stdout


def numbered(width, label=0):
    """The options for a table with no header, whose columns go by their numbers."""
    return f"--columns={','.join(map(str, range(width)))}", f"--label={label}"


def restore_old_models(job, folder):
    """Those of tests/formats/record_cells.sh, with their files."""
    subprocess.run(["tar", "-xf", OLD_MODELS, "-C", folder], check=True)
    paceline.restore(folder / "checkpoint", job)
