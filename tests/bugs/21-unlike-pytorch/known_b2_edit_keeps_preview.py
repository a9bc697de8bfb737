"""A parameter that is edited in a step before `break` keeps the preview, so state_dict() afterwards
has rounded, uncommitted weights in its untouched elements.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, results):
    torch.manual_seed(0)
    model, worker = nn.Linear(400, 400), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1e-3), model, worker, rank=rank)

    def is_rounded(values):
        return bool(values.equal(values.bfloat16().float()))

    found = False
    try:
        for index, _batch in enumerate(optimizer.steps(range(200))):
            optimizer.zero_grad()
            loss = model(torch.ones(400)).square().mean()
            if rank == 0 and index > 20 and (found := is_rounded(model.weight.detach())):
                if not CONTROL:
                    model.weight.data[0, 0] = 1
                break
            loss.backward()
            time.sleep(0.01)
            optimizer.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
    if rank == 0:
        assert found, "no step got a preview"
        results.put(is_rounded(model.state_dict()["weight"]))
        optimizer.refresh()
    worker.close()


def main(home):
    results = mp.Queue()
    with paceline.local_cluster(1, min_workers=3) as job:
        finish(*[start(trainer, job, rank, results) for rank in range(3)])
    is_preview = results.get(timeout=10)
    print(f"expected: state_dict() has committed weights\nseen: it is the preview: {is_preview}")
    return is_preview


if __name__ == "__main__":
    conclude(in_folder, main)
