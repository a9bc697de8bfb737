"""A script makes a new Adam for its second phase, which is refused. Its restart, as by torchrun's
--max-restarts or Slurm's requeue, is not: it trains that phase on the first Adam's moments.

The control makes no second optimizer, and only lowers the rate.
Kind: wrong answer
Needs: a restart
Promise: docs/pytorch.md (a script gets one process's result, or an InvalidArgument "before the job
  takes anything wrong")
Cause: torch/loop/remote_state.py:RemoteState.require_new goes by `_looped`, which only note_loop()
  fills. Finished epochs() yield nothing, so a restart has begun no loop with its first optimizer.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
import verdict


def script(job, folder):
    torch.manual_seed(0)
    model, data = nn.Linear(3, 1), torch.randn(8, 3)
    worker = job and paceline.connect(job, name="w")
    optimizer = None
    try:
        for phase, rate in ("pretraining", 0.1), ("fine-tuning", 0.05):
            if optimizer is None or not verdict.CONTROL:
                optimizer = torch.optim.Adam(model.parameters(), lr=rate)
                optimizer = pt.Optimizer(optimizer, model, worker) if job else optimizer
            optimizer.param_groups[0]["lr"] = rate
            for epoch in optimizer.epochs(phase, 2) if job else range(2):
                shared = paceline.Pass(f"{phase} {epoch}", 8, 2, fingerprint="data")
                for batch in optimizer.steps(shared) if job else torch.arange(8).split(2):
                    optimizer.zero_grad()
                    model(data[batch]).square().mean().backward()
                    optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
    else:
        torch.save(model.state_dict(), folder / ("job.pt" if job else "plain.pt"))
    if job:
        worker.close()


def main(job, folder, _):
    for each in None, job, job:
        forks.finish(forks.start(script, each, folder))
    if not (folder / "job.pt").exists():
        return False
    ours, plain = torch.load(folder / "job.pt"), torch.load(folder / "plain.pt")
    off = (ours["weight"] - plain["weight"]).abs().max().item()
    print(f"the second launch has ended well, with weights that are {off:.4f} from PyTorch's")
    return off > 1e-4


verdict.conclude(verdict.on_cluster, main)
