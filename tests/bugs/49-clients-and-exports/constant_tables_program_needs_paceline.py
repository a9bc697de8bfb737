"""The exported program of a collection that starts from a constant cannot be loaded where Paceline
is not installed.

The control loads it where Paceline can be imported.
Kind: broken promise
Needs: plain use
Promise: V29 (docs/serving.md, PyTorch models: the process must import paceline.torch, unless the
  table starts from a constant)
Cause: python/paceline/torch/tables/collections.py:Collection keeps `weight`, a Table, as a
  parameter, so torch.export.save pickles it (tables/table.py:Table.__reduce_ex__), though the
  program never uses it.
"""

import subprocess
import sys

import torch

import paceline
import paceline.torch as pt

import verdict

HIDE = "sys.modules['paceline'] = None"
SERVE = "print(torch.export.load(sys.argv[1]).module()({'ad': torch.arange(8)})['ad'].sum())"


def main(job, folder, control):
    model, served = (pt.EmbeddingCollection({"ad": 4}, init=paceline.Constant(0)) for _ in "ab")
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        for ids in optimizer.steps([torch.arange(4)]):
            model({"ad": ids})["ad"].sum().backward()
            optimizer.step()
    paceline.export(folder / "model", job)
    pt.load(served, folder / "model")
    torch.export.save(torch.export.export(served, ({"ad": torch.arange(8)},)), folder / "a.pt2")
    code = f"import sys, torch\n{'' if control else HIDE}\n{SERVE}"
    done = subprocess.run(
        [sys.executable, "-c", code, folder / "a.pt2"], capture_output=True, text=True
    )
    print(done.stdout, done.stderr[-200:])
    verdict.need(done.returncode == 0 or "paceline" in done.stderr, "another error")
    return done.returncode != 0


verdict.conclude(verdict.on_cluster, main)
