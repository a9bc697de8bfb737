"""After torchrun restarts the ranks, the first one back must not train its own batches of an epoch
alone. In lockstep each would count twice.

Two ranks, and each step should move the weight by 1. Rank 1 crashes at the top of the second epoch,
and is the slower to start in both launches. With --control it does not crash.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import paceline

from verdict import CONTROL, conclude

SCRIPT = """
import os, sys, time
import paceline, paceline.torch as pt, torch
from own_rows import Rows

rank, launch = int(os.environ["RANK"]), os.environ["TORCHELASTIC_RESTART_COUNT"]
if rank == 1:  # It is still loading its data when rank 0 comes to the loop.
    while not os.path.exists(f"ready{launch}"):
        time.sleep(0.05)
    time.sleep(3)
model = torch.nn.ParameterList([torch.zeros(1)])
with paceline.connect(name=f"rank{rank}") as worker:
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for epoch in optimizer.epochs("run", 2):
        if (rank, epoch, launch) == (1, 1, "0") and "crash" in sys.argv:
            os._exit(1)
        if (rank, epoch, launch) == (0, 1, "0") and "crash" in sys.argv:
            time.sleep(300)  # Until torchrun ends it.
        open(f"ready{launch}", "w").close()
        for batch in optimizer.steps(Rows(range(10))):
            optimizer.backward(-model[0].sum(), 1)
            optimizer.step()
    if rank == 0:
        open("weight", "w").write(str(model[0].item()))
"""


def main():
    folder = Path(tempfile.mkdtemp())
    (folder / "train.py").write_text(SCRIPT)
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        torchrun = [
            sys.executable,
            "-m",
            "torch.distributed.run",
            "--master-addr=127.0.0.1",
            "--nproc-per-node=2",
            "--max-restarts=1",
        ]
        command = torchrun + ["train.py"] + ["crash"] * (not CONTROL)
        subprocess.run(
            command,
            cwd=folder,
            env=os.environ | {"PACELINE_JOB": str(job)},
            check=True,
            timeout=400,
        )
    weight = float((folder / "weight").read_text())
    print(f"the weight is {weight}, and one process would have 20")
    return weight != 20


if __name__ == "__main__":
    conclude(main)
