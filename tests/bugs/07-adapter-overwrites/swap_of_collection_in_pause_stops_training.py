"""A script validates other weights in paused() and puts the first back, as the docs advise. With a
collection, the next loop says that the rows were changed in this process.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows = pt.EmbeddingCollection({"ad": 1}, init=paceline.Constant(0))
        self.bias = nn.Parameter(torch.zeros(1))

    def forward(self):
        return self.rows({"ad": torch.arange(1)})["ad"].sum() + self.bias.sum()


def main(job, folder, _):
    model = Model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))

    def train():
        for _ in optimizer.steps(range(3)):
            optimizer.zero_grad()
            (-model()).backward()
            optimizer.step()

    train()
    other = copy.deepcopy(model.state_dict())
    train()
    with optimizer.paused(), torch.no_grad():
        backup = copy.deepcopy(model.state_dict())
        if not CONTROL:
            model.load_state_dict(other)
            model()
            model.load_state_dict(backup)
    try:
        train()
    except paceline.InvalidArgument as error:
        print(error)
        return True
    return model().item() != 18


if __name__ == "__main__":
    conclude(on_cluster, main)
