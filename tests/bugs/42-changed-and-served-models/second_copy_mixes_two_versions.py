"""A copy of an attached model mixes two versions, if it comes to a part before the model, and an
earlier copy of the model was made since the last call. With --threads, two threads copy the model.

As in torch.save({"tower": model.user, "model": model}) or deepcopy of a wrapper that does so. The
part has the first copy's weights and the rest the newest: a model that the job never had. The
control makes no earlier copy.
Kind: wrong answer
Needs: plain use
Promise: docs/serving.md#pytorch-models ("a read of a table or a copy of a part, outside any call,
  holds its version for all copies until the next call or refresh()")
Cause: torch/serving/scoring.py:Scorer._before_copy takes a new pin whenever _is_pin_of_copy is set.
  That stays set when a later copy reads a part under the old pin, and while a copy is under way.
"""
# Open: wrong answer.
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
        pt.attach(live, job)

        def train():
            for batch in optimizer.steps([ids]):
                (-trained(batch)).sum().backward()
                optimizer.step()

        def other_copy():
            train()
            thread = threading.Thread(target=copy.deepcopy, args=[live])
            thread.start()
            thread.join(5)

        train()
        if "--threads" in sys.argv:
            Slow.meanwhile = train if control else other_copy
            copied = copy.deepcopy(live)
        else:
            if not control:
                copy.deepcopy(live)
            train()
            copied = copy.deepcopy({"tower": live.user, "model": live})["model"]
    user, item = copied.user(ids).item(), copied.item(ids).item()
    print(f"the copy's towers have had {user} and {item} steps")
    return user != item


verdict.conclude(verdict.on_cluster, main)
