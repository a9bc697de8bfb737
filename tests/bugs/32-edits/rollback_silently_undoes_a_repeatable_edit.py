"""A rollback past a repeatable edit between two loops raises nothing. The second loop goes back and
trains on without the edit.

The script trains, takes a checkpoint, prunes a weight to 0, and trains on. The operator rolls back
during the second loop. The script ends well, and the weight is not pruned. With a named edit (the
control) it gets RolledBack.
Kind: wrong answer
Needs: ordinary fault
Promise: A55 and A1 (docs/pytorch.md, rule 6: a rollback "past the last pass, edit or epoch that the
  script has finished" raises RolledBack)
Cause: python/paceline/torch/state/editor.py:Editor.repeatable tells Rollbacks nothing, though
  outside a loop nobody makes the edit again.
"""

import subprocess

import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, folder, control):
    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.ones_(model.weight)

    def train(name, rolls_back_at=None):
        for at, _ in enumerate(optimizer.steps(paceline.Pass(name, 10, batch=1))):
            (-model.weight[0, 0]).backward()
            optimizer.step()
            if at == rolls_back_at:
                command = ["paceline", "restore", folder / "saved", "--replace", "--job", job]
                subprocess.run(command, check=True)

    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            train("first")
            paceline.checkpoint(folder / "saved", job)
            with optimizer.editing("prune") if control else optimizer.editing(repeatable=True):
                model.weight.data[0, 1] = 0
            train("second", rolls_back_at=3)
            got = model.weight.flatten().tolist()
    except paceline.RolledBack as error:
        print("RolledBack:", error)
        return False
    print("PyTorch: [21.0, 0.0]; the job:", got)
    return got != [21, 0]


verdict.conclude(verdict.on_cluster, main)
