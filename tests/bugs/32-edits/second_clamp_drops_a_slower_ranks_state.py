"""Each of two ranks validates and puts its score in its own entry of `state`. Then two repeatable
edits clamp two weights. With no fault or restart, the slower rank's scores vanish in each epoch.

The control makes both clamps in one block.
Promise: docs/pytorch.md: "Of each entry, rank 0's change counts, or else the first"
Cause: a repeatable edit saved `state`. The first block moved rank 1 to the newest weights, so at
the second it was taken for a script that has judged edited weights.
Kind: lost data, in silence
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import torch

import paceline
import paceline.torch as pt

import verdict


def work(job, rank, scratch):
    os.environ.update(RANK=str(rank), WORLD_SIZE="2")
    model = torch.nn.ParameterList([torch.zeros(1), torch.zeros(1)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker, workers=2)
        state = {"scores 0": [], "scores 1": []}
        for epoch in optimizer.epochs("run", 2, state):
            for _ in optimizer.steps(paceline.Pass(f"run {epoch}", 4, 1, fingerprint="data")):
                (-sum(model).sum()).backward()
                optimizer.step()
            state[f"scores {rank}"].append(model[0].item())
            if rank:  # Its validation takes longer.
                verdict.wait_until((scratch / f"clamped {epoch}").exists, "rank 0 has clamped")
            for weights in [model] if verdict.CONTROL else [[it] for it in model]:
                with optimizer.editing(repeatable=True):
                    for weight in weights:
                        weight.data.clamp_(max=1)
            (scratch / f"clamped {epoch}").touch()
    (scratch / f"state {rank}").write_text(json.dumps(state))


def main():
    scratch = Path(tempfile.mkdtemp())
    with paceline.local_cluster(
        1, replicas=1, min_workers=2, silent_timeout=60, idle_timeout=60
    ) as job:
        command = [sys.executable, __file__, *sys.argv[1:], "--work", str(job), str(scratch)]
        ranks = [subprocess.Popen([*command, str(rank)]) for rank in range(2)]
        verdict.need([it.wait() for it in ranks] == [0, 0], "both ranks end well")
    print(states := [json.loads((scratch / f"state {rank}").read_text()) for rank in range(2)])
    return any(len(scores) != 2 for state in states for scores in state.values())


if "--work" in sys.argv:
    work(sys.argv[-3], int(sys.argv[-1]), Path(sys.argv[-2]))
else:
    verdict.conclude(main)
