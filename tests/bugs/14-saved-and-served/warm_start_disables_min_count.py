"""A meta-device table with min_count is warm-started in a new job by paceline.torch.load. The new
job gets a row for every id and an init of zero, so min_count silently does nothing, where convert
would have refused such a table.
"""

import os

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


def day(home, is_warm):
    with torch.device("meta"):
        model = nn.Sequential(nn.Embedding(1000, 2), nn.Linear(2, 1))
    pt.convert(model, init=paceline.Normal(1), min_count=3).to_empty(device="cpu")
    model[1].reset_parameters()
    if is_warm:
        pt.load(model, f"{home}/day1.safetensors")
    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
        rare = torch.tensor([10 + is_warm])
        before = model[0](rare).detach().clone()
        for batch in optimizer.steps([rare]):
            optimizer.zero_grad()
            model(batch).sum().backward()
            optimizer.step()
        moved = (model[0](rare) - before).abs().max().item()
        with paceline.observe(job).snapshot() as snapshot:
            rows = len(snapshot.keys("0.weight"))
        if not os.path.exists(f"{home}/day1.safetensors"):
            paceline.export(f"{home}/day1.safetensors", job)
        return moved, rows, worker.tables()["0.weight"].init


def main(home):
    day(home, False)
    try:
        moved, rows, init = day(home, not CONTROL)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    print("expected: an id that was seen once does not move and gets no row, as on day 1")
    print(f"seen: it moved by {moved:.3f}, and the job has {rows} rows and the init {init}")
    return moved > 0


if __name__ == "__main__":
    conclude(in_folder, main)
