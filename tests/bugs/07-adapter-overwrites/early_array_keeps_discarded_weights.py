"""A script takes a NumPy array over a table before making the optimizer, as for an index of
negatives. After a restart, and on every rank but 0, it holds the process's own random draw until
the first step(). In PyTorch, load_state_dict() and DDP's broadcast write into that memory.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude, on_cluster


def script(job, seed, results):
    torch.manual_seed(seed)
    model = nn.Embedding(4, 1)
    rows = model.weight.detach().numpy()
    with paceline.connect(job) as worker:
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        optimizer = pt.Optimizer(optimizer, pt.convert(model), worker)
        if CONTROL:
            rows = model.weight.detach().numpy()
        for _ in optimizer.steps(range(1)):
            seen = rows.flatten().tolist()
            optimizer.zero_grad()
            found = model(torch.arange(4))
            found.sum().backward()
            optimizer.step()
    results.put((seen, found.flatten().tolist()))


def main(job, *_):
    results = forks.mp.SimpleQueue()
    for seed in range(2):
        forks.finish(forks.start(script, job, seed, results))
        seen, weights = results.get()
    print(f"The restart's array: {seen}\nIts table:           {weights}")
    return seen != weights


if __name__ == "__main__":
    conclude(on_cluster, main)
