"""Each launch of a trainer that changes a buffer stores one more whole copy of it under the
worker's random name, and none is ever removed. The job, its checkpoints, exports and followers grow
with every restart or day.
"""

import os

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.top = nn.Linear(1, 1)
        self.register_buffer("counts", torch.zeros(25_000, dtype=torch.int64))  # Of each ad.

    def forward(self, values):
        self.counts[0] += 1
        return self.top(values)


def main(home):
    sizes = []
    with paceline.local_cluster(1) as job:
        for day in range(7):
            with paceline.connect(job, name="trainer" if CONTROL else None) as worker:
                model = Model()
                sgd = torch.optim.SGD(model.parameters(), lr=0.1)
                optimizer = pt.Optimizer(sgd, model, worker, rank=0)
                for batch in optimizer.steps([torch.ones(1)] * 4):
                    optimizer.zero_grad()
                    model(batch).sum().backward()
                    optimizer.step()
            paceline.export(f"{home}/{day}.safetensors", job)
            sizes.append(os.path.getsize(f"{home}/{day}.safetensors") // 1000)
    print(f"expected: the same model's export keeps its size\nseen: {sizes} KB")
    return sizes[-1] > 1.5 * sizes[0]


if __name__ == "__main__":
    conclude(in_folder, main)
