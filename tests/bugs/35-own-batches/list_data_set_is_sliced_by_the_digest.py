"""In epochs(), a DataLoader over a subclass of list with its own __getitem__ fails beyond 256
examples.

With --control it has 200.
Kind: needless error
Promise: docs/pytorch.md: steps() takes "any iterable of your own batches".
Cause: digests._of_data uses isinstance(list), so _spaced gives __getitem__ a slice (57dea00a).
"""

import torch

import paceline
import paceline.torch as pt

import verdict


class Examples(list):
    def __getitem__(self, index):
        name, label = super().__getitem__(index)
        return torch.tensor([float(name)]), label


def main(job, _, control):
    data = Examples((str(it), 1) for it in range(200 if control else 300))
    model = torch.nn.Linear(1, 1)
    try:
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
            for _ in optimizer.epochs("run", 1):
                for inputs, _ in optimizer.steps(torch.utils.data.DataLoader(data, 100)):
                    model(inputs).mean().backward()
                    optimizer.step()
    except ValueError as error:
        print(repr(error))
        return True
    return False


verdict.conclude(verdict.on_cluster, main)
