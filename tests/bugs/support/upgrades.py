"""Runs a script under an earlier release and then under this one, in a folder with a job.

What it leaves is recorded in tests/formats/NAME-RELEASE.tar.xz, by record_NAME.py there. There is
no control, since this release refuses the scripts as they were.
"""

import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import paceline

import verdict

FORMATS = Path(__file__).parents[2] / "formats"
VARIANT = next((it for it in sys.argv[1:] if it != "--control"), "")
STORY = Path(sys.argv[0]).stem + VARIANT

HEAD = """
import os, sys, torch, paceline, paceline.torch as pt
from torch.optim.lr_scheduler import *
IS_NEW, last, made = not paceline.__version__.startswith("0.7."), int(sys.argv[2]), 0
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
model, worker = pt.convert(model), paceline.connect(sys.argv[1], name="w")
sgd = torch.optim.SGD(model.parameters(), lr=1.0)

def train(**options):
    "Each gradient is 1, so the weight is minus the sum of all rates."
    global made
    if made == last:
        os._exit(0)  # In lockstep, all earlier steps are saved by now.
    optimizer.zero_grad()
    model(torch.ones(1, 1)).sum().backward()
    print(f"{optimizer.param_groups[0]['lr']:.4g}", end=" ", flush=True)
    optimizer.step(**options)
    made += 1

def data(name, size=4):
    return paceline.Pass(name, size, 1, fingerprint="ones")
"""


def launch(job, script, last=-1):
    """The error if it is refused, or else None."""
    command = [sys.executable, "-W", "ignore", "-c", HEAD + script, job, str(last)]
    done = subprocess.run(command, capture_output=True, text=True)
    error = done.stderr.splitlines()[-1] if done.returncode else None
    print("  rates:", done.stdout, error or "")
    verdict.need(error is None or "InvalidArgument" in error, done.stderr)
    return error


def run(job, script, last=-1):
    verdict.need(launch(job, script, last) is None, "a launch")


def is_refused(job, script, words):
    """With these words, and before the job takes a step."""
    before = paceline.status(job)["examples"]
    return words in (launch(job, script) or "") and paceline.status(job)["examples"] == before


def is_wrong(job, rates):
    weight = paceline.observe(job).read({"weight": None})["weight"].item()
    print(f"the weight is {weight:.4f}, and an unbroken run's is {-sum(rates):.4f}")
    return abs(weight + sum(rates)) > 1e-3


def conclude(before, after, release="0.7.0", archive="rates"):
    """Each is given the job. `after` returns true if the promise is broken."""

    def main():
        os.chdir(tempfile.mkdtemp())
        with paceline.local_cluster(1, replicas=1, spares=0, mode="lockstep") as job:
            if recording := os.environ.get("RECORD_INTO"):
                before(job)
                paceline.checkpoint(Path("saved").absolute(), job)
                shutil.copytree(".", Path(recording) / STORY)
                return False
            with tarfile.open(FORMATS / f"{archive}-{release}.tar.xz") as tar:
                tar.extractall(filter="data")
            os.chdir(STORY)
            paceline.restore(Path("saved").absolute(), job)
            return bool(after(job))

    verdict.conclude(main)
