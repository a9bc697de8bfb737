"""With no epochs(), two ranks each validate and then reload the best weights. The later rank scores
those, and not the trained ones as under DDP. With --control both validate before either loads.
"""

import contextlib

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with contextlib.ExitStack() as stack:
        job = stack.enter_context(paceline.local_cluster(1, replicas=1, mode="async", **patient))
        ranks, scores = [], []
        for rank in range(2):
            nn.init.zeros_((model := nn.Linear(1, 1, bias=False)).weight)
            worker = stack.enter_context(paceline.connect(job))
            sgd = torch.optim.SGD(model.parameters(), lr=1)
            ranks.append((model, optimizer := pt.Optimizer(sgd, model, worker, rank=rank)))
            for _ in optimizer.steps(range(1)):
                model.weight.sum().backward()
                optimizer.step()
        for model, optimizer in ranks:
            with optimizer.paused():
                scores.append(model.weight.item())
            try:
                if not CONTROL:
                    model.load_state_dict({"weight": torch.ones(1, 1)})
            except paceline.InvalidArgument as error:
                print("refused:", error)
                return optimizer is ranks[0][1]
    print(f"expected both ranks to score the same weights; seen {scores}")
    return scores[0] != scores[1]


if __name__ == "__main__":
    conclude(main)
