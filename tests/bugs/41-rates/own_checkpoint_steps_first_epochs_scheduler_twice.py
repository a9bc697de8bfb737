"""A script in epochs() has kept its own checkpoint: it steps its scheduler after each loop, saves
it and the optimizer, and loads both at its top. It dies between that save and the end of epoch 0,
as in validation. The restart steps the scheduler twice for that epoch, and every later rate is
wrong.

The control dies at the same place of epoch 1, where the job's state overrules the load.
Promise: docs/pytorch.md: the result of one process, through kills
Cause: Epochs._share_first_values() keeps the first `state`, but not the first rates and schedulers.
Kind: wrong answer
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def train(weight, optimizer, name):
    """One step, which adds the rate to the weight."""
    for _ in optimizer.steps(paceline.Pass(name, 1, 1, fingerprint=name)):
        (-weight.sum()).backward()
        optimizer.step()


def main(job, scratch, control):
    path = scratch / "last.pt"
    for dies_in in int(control), None:
        with contextlib.suppress(MemoryError), launch(job) as (weight, optimizer):
            decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
            if path.exists():
                optimizer.load_state_dict(torch.load(path)[0])
                decay.load_state_dict(torch.load(path)[1])
            for epoch in optimizer.epochs("run", 3):
                train(weight, optimizer, f"run {epoch}")
                decay.step()
                torch.save([optimizer.state_dict(), decay.state_dict()], path)
                if epoch == dies_in:
                    raise MemoryError
            got = weight.item()
    print(f"PyTorch: 1.75; the job: {got}")
    return got != 1.75


verdict.conclude(verdict.on_patient_cluster, main)
