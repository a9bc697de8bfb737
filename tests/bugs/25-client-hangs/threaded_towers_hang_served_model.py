"""A model runs its two towers in a thread pool. Attached, its first call hangs for good. Under
follow (--follow) it hangs as soon as a new version arrives during a call.
"""

# Variants: --follow

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

POOL = ThreadPoolExecutor(2)


class Towers(nn.Module):
    def __init__(self):
        super().__init__()
        self.user, self.ad = nn.Linear(2, 2), nn.Linear(2, 2)

    def forward(self, inputs, run=map):
        user, ad = run(lambda tower: tower(inputs), [self.user, self.ad])
        return (user * ad).sum()


def main(job, *_):
    trained, served, worker = Towers(), Towers(), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(trained.parameters(), lr=0.001), trained, worker)
    keeper = (pt.follow if "--follow" in sys.argv else pt.attach)(served, job)
    has_trained = threading.Event()

    def serve():
        while not has_trained.is_set():
            served(torch.ones(2), map if CONTROL else POOL.map)

    server = threading.Thread(target=serve, daemon=True)
    server.start()
    for _ in optimizer.steps(range(300)):
        optimizer.zero_grad()
        trained(torch.ones(2)).backward()
        optimizer.step()
    has_trained.set()
    server.join(15)
    print(f"a call under {type(keeper).__name__} {'hangs' if server.is_alive() else 'returned'}")
    return server.is_alive()


if __name__ == "__main__":
    conclude(on_cluster, main)
