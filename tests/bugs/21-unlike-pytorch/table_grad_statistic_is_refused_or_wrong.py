"""A script logs statistics of a small table's .grad. Some that only concern the rows that were
looked up are refused, which ends the training. With --wrong, others come out unlike PyTorch's with
no error. With --control it logs the mean and the largest value.
"""
# Variants: --wrong

import copy
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

PLAIN = {"mean": lambda g: g.abs().mean(), "max": lambda g: g.abs().max()}
REFUSED = {
    "mean of nonzeros": lambda g: g[g != 0].abs().mean(),
    "largest row norm": lambda g: g.view(g.size(0), -1).norm(dim=1).max(),
    "max of a flat one": lambda g: g.reshape(g.numel()).abs().max(),
    "foreach": lambda g: torch._foreach_abs([g])[0].max(),
}
WRONG = {
    "mean of rows' largest": lambda g: g.abs().max(dim=1).values.mean(),
    "after .data.add_": lambda g: (g.data.add_(2), g.mean())[1],
}


def main(job, scratch, control):
    model, ids = nn.Sequential(nn.Embedding(30, 4)), torch.arange(6)
    plain, is_broken = copy.deepcopy(model), False
    statistics = PLAIN if control else WRONG if "--wrong" in sys.argv else REFUSED
    plain(ids).square().sum().backward()
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(pt.convert(model).parameters(), 1), model, worker)
        for batch in optimizer.steps([ids]):
            model(batch).square().sum().backward()
            for name, statistic in statistics.items():
                expected = statistic(plain[0].weight.grad).item()
                try:
                    seen = statistic(model[0].weight.grad).item()
                    is_broken |= abs(seen - expected) > 1e-4
                except paceline.InvalidArgument:
                    seen = "refused"
                    is_broken |= statistics is not WRONG
                print(f"{name}: expected {expected}, seen {seen}")
            optimizer.zero_grad()
    return is_broken


if __name__ == "__main__":
    conclude(on_cluster, main)
