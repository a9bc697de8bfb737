"""A copy of an attached model must not mix two versions, also if it comes to a part before the
model and an earlier copy was made since the last call. With --threads, two threads copy the model.

As in torch.save({"tower": model.user, "model": model}). A copy is refused outside snapshot(), and
in it has one version. The control makes no earlier copy.
Kind: wrong answer
Needs: plain use
Promise: docs/serving.md: a served model has weights only in a call or a snapshot
"""
# Variants: --threads

import copy
import sys
import threading

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Slow:
    """Stands for a large part, amid which the other thread gets its turn."""

    meanwhile = None

    def __deepcopy__(self, _):
        action, Slow.meanwhile = Slow.meanwhile, None
        if action:
            action()
        return Slow()


class Towers(nn.Module):
    def __init__(self):
        super().__init__()
        self.user, self.item = (nn.Embedding(1, 1, _weight=torch.zeros(1, 1)) for _ in range(2))
        self.user.vocabulary = Slow()

    def forward(self, ids):
        return self.user(ids) + self.item(ids)


def main(job, _, control):
    trained, live, ids = pt.convert(Towers()), Towers(), torch.tensor([0])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(trained.parameters(), lr=1), trained, worker)
        reader = pt.attach(live, job)

        def copy_of(thing):
            try:
                return copy.deepcopy(thing)
            except paceline.Error as error:
                verdict.need("snapshot()" in str(error), str(error))
            with reader.snapshot():
                return copy.deepcopy(thing)

        def train():
            for batch in optimizer.steps([ids]):
                (-trained(batch)).sum().backward()
                optimizer.step()

        def other_copy():
            train()
            thread = threading.Thread(target=copy_of, args=[live])
            thread.start()
            thread.join(5)

        train()
        if "--threads" in sys.argv:
            Slow.meanwhile = train if control else other_copy
            copied = copy_of(live)
        else:
            if not control:
                copy_of(live)
            train()
            copied = copy_of({"tower": live.user, "model": live})["model"]
    user, item = copied.user(ids).item(), copied.item(ids).item()
    print(f"the copy's towers have had {user} and {item} steps")
    return user != item


verdict.conclude(verdict.on_cluster, main)
