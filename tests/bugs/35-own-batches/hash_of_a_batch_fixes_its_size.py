"""In epochs(), a generator gathers each batch into one buffer with `out=`. A larger one fails with
"Trying to resize storage that is not resizable". So does resize_() of a tensor that was in a list.

With --control the loop is outside epochs().
Kind: needless error
Needs: plain use
Promise: docs/pytorch.md: steps() takes any iterable of your own batches. 0.8.0 runs it.
Cause: hashes._bytes_of called numpy() on the script's tensor, and PyTorch then marks its
  storage as not resizable, for good.
"""

import torch

import paceline
import paceline.torch as pt

import verdict


def batches():
    data, buffer = torch.ones(100, 4), torch.empty(0)
    for size in 2, 4, 8:
        yield torch.index_select(data, 0, torch.arange(size), out=buffer.resize_(0))


def main(job, scratch, control):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(4)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        try:
            for _ in range(1) if control else optimizer.epochs("run", 1):
                for batch in optimizer.steps(batches()):
                    (batch @ model[0]).sum().backward()
                    optimizer.step()
        except RuntimeError as error:
            print(error)
            return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
