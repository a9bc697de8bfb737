"""A relaunch on a job that has not trained keeps the earlier launch's starting weights, with only a
warning.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def launch(job, value):
    model = nn.Linear(1, 1, bias=False)
    nn.init.constant_(model.weight, value)
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker, rank=0)
        return model.weight.item()


def main(home):
    with paceline.local_cluster(1) as job:
        if not CONTROL:
            launch(job, 1.0)
        try:
            weight = launch(job, 2.0)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
    print(f"expected: the job starts from rank 0's weight, 2, or an error\nseen: {weight}")
    return weight != 2


if __name__ == "__main__":
    conclude(in_folder, main)
