"""An epoch validates over a Pass with skip(), and the script is killed amid that. The restart
scores only the rest of the pass, and `state` keeps that partial loss, with no word.

A plateau, a best model or an early stop then follows the wrong loss. With --after, the kill comes
after the scoring loop, as in torch.save, and the restart scores nothing at all: a sum of losses
is then 0, the best ever. The script keeps all six rules. The control has no kill.
Kind: wrong answer
Needs: a kill
Promise: docs/pytorch.md (one process's result through kills; rule 1, "skip() ... in a loop that
  only scores"; rule 6, "A restart runs the unfinished epoch from its top")
Cause: skipped batches count as done in the pass, and torch/loop/scoring.py, which records that a
  pass has only been scored, is asked only about schedules. Nothing repeats or refuses the pass.
"""
# Open: wrong answer.
# Variants: --after

import os
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict

AFTER = "--after" in sys.argv


def script(job, folder, dies):
    model = pt.convert(nn.Sequential(nn.Embedding(8, 1, _weight=torch.ones(8, 1))))
    with paceline.connect(job, name="w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.25), model, worker)
        state = {"losses": []}
        for epoch in optimizer.epochs("day", 3, state):
            for batch in optimizer.steps(paceline.Pass(f"train {epoch}", 8, 2, fingerprint="t")):
                model(torch.as_tensor(batch)).square().sum().backward()
                optimizer.step()
            loss = 0.0
            for batch in optimizer.steps(paceline.Pass(f"valid {epoch}", 8, 2, fingerprint="v")):
                if dies and epoch == 1 and batch[0] == 6 and not AFTER:
                    optimizer.ticket.wait()
                    os._exit(0)
                with torch.no_grad():
                    loss += model(torch.as_tensor(batch)).square().sum().item()
                optimizer.skip()
            if dies and epoch == 1:
                os._exit(0)
            state["losses"].append(loss)
    torch.save(state["losses"], folder / "losses")


def main(job, folder, control):
    forks.finish(forks.start(script, job, folder, not control))
    restart = forks.start(script, job, folder, False)
    restart.join(100)
    if restart.exitcode == 1:  # A refusal would be no wrong answer.
        return False
    losses, expected = torch.load(folder / "losses"), [2.0, 0.5, 0.125]
    print(f"the state has the losses {losses}, and PyTorch gives {expected}")
    return losses != expected


verdict.conclude(verdict.on_cluster, main)
