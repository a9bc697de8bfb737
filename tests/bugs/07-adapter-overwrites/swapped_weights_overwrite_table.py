"""The usual helper for a moving average keeps `backup = p.data`, sets `p.data = average`,
validates, and puts the backup back. For a converted table the backup is overwritten too, so inside
editing() the job silently gets the average.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def main(job, *_):
    model, worker = pt.convert(nn.Sequential(nn.Embedding(4, 2))), paceline.connect(job)
    optimizer = pt.Optimizer(
        torch.optim.SGD(model.parameters(), lr=1.0), model, worker, run="day", resume=False
    )
    weight = model[0].weight
    average = weight.data.clone()
    for _ in optimizer.steps(range(5)):
        optimizer.zero_grad()
        model(torch.arange(4)).sum().backward()
        optimizer.step()
    trained = weight.data.clone()
    with optimizer.editing("swap"):
        backup = weight.data.clone() if CONTROL else weight.data
        weight.data = average
        weight.data = backup
    seen = paceline.observe(job).read({"0.weight": range(4)})["0.weight"]
    print(f"trained: {trained[0].tolist()}, the job has: {seen[0].tolist()}")
    return not torch.equal(torch.from_numpy(seen), trained)


if __name__ == "__main__":
    conclude(on_cluster, main)
