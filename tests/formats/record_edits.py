"""Stores jobs that have gone on from repeatable edits. Run it with the Python of release 0.8.0:

python tests/formats/record_edits.py tests/formats/edits-0.8.0.tar.xz
"""

import subprocess
import sys
import tempfile

import torch

import paceline
import paceline.torch as pt

STORIES = "passes", "epochs"


def launch(job, story, steps=-1):
    """After 8 steps the weight is 4, and at the end 5."""
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for _ in optimizer.epochs("run", 1) if story == "epochs" else [0]:
            for day in range(3):
                for _ in optimizer.steps(paceline.Pass(f"day {day}", 3, 1, fingerprint="ones")):
                    if steps == 0:
                        return
                    (-model.weight.sum()).backward()
                    optimizer.step()
                    steps -= 1
                if day < 2:
                    with optimizer.editing(repeatable=True):
                        model.weight.data.clamp_(max=1 + day)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        for story in STORIES:
            with paceline.local_cluster(1, replicas=1, spares=0, mode="lockstep") as job:
                launch(job, story, 8)
                paceline.checkpoint(f"{scratch}/{story}", job)
        anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
        packing = "-I", "xz -9", "-cf", sys.argv[1], "-C", scratch, "."
        subprocess.run(["tar", *anonymous, *packing], check=True)
