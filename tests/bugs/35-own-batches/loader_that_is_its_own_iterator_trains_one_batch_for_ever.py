"""steps(loader) trains the loader's first batch for ever, and no other, if its __iter__ rewinds it
and returns self.

That is the textbook way to write an iterable class, and that of the much copied
FastTensorDataLoader. A plain `for` gives each batch once. With --at-end the loader rewinds itself
as it raises StopIteration, as DALI's does with auto_reset: the loop then trains epoch after epoch.
With --torch the loop is the adapter's. With --control, __iter__ is a generator.

Kind: lost data
Needs: plain use
Promise: L40, python.md (Losing no data): steps(batches) hands out again only a batch whose step was
  dropped, "and ends when all are saved"
Cause: python/paceline/_loops.py, BatchLoop._has_batch draws with islice(self._source), which calls
  __iter__ at every draw. It also draws again after StopIteration.
"""
# Variants: --at-end --torch

import sys
from itertools import islice

import paceline

from verdict import conclude, on_cluster

BATCHES = 5


class Loader:
    def __len__(self):
        return BATCHES

    def __iter__(self):
        self.at = 0
        return self

    def __next__(self):
        if self.at == BATCHES:
            raise StopIteration
        self.at += 1
        return [self.at - 1]


class RewindsAtEnd(Loader):
    at = 0

    def __iter__(self):
        return self

    def __next__(self):
        if self.at == BATCHES:
            self.at = 0
            raise StopIteration
        return super().__next__()


class Generates:
    def __iter__(self):
        yield from ([key] for key in range(BATCHES))


def train(job, loader):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", 1)
        for step, keys in islice(worker.steps(loader), 100):
            step.push({seen: (keys, [1])})
    return paceline.observe(job).read({"seen": range(BATCHES)})["seen"].ravel().tolist()


def train_with_torch(job, loader):
    import torch

    import paceline.torch as pt

    model = torch.nn.ParameterList([torch.zeros(BATCHES)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for keys in islice(optimizer.steps(loader), 100):
            (-model[0][keys].sum()).backward()
            optimizer.step()
        optimizer.refresh()
        return model[0].tolist()


def main(job, _, control):
    loader = Generates() if control else RewindsAtEnd() if "--at-end" in sys.argv else Loader()
    counts = (train_with_torch if "--torch" in sys.argv else train)(job, loader)
    print("times each batch was trained, in 100 steps at most:", counts)
    return counts != [1] * BATCHES


if __name__ == "__main__":
    conclude(on_cluster, main)
