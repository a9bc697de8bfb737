"""Day 2 grows the vocabulary with strict=False, and the job is rolled back to the night's
checkpoint. The worker goes on with no error, but the job now describes the old vocabulary. When
that worker is restarted, it overwrites all that the new ids have learnt since with random rows.
"""

import os

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def join(job, rows):
    model, worker = pt.convert(nn.Embedding(rows, 1)), paceline.connect(job)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    return model, worker, pt.Optimizer(sgd, model, worker, rank=0, strict=False)


def day(job, name, rows, pause=None):
    model, worker, optimizer = join(job, rows)
    try:
        for batch in optimizer.steps(paceline.Pass(name, 5 * rows, batch=rows)):
            optimizer.zero_grad()
            model(torch.as_tensor(batch) % rows).sum().backward()
            optimizer.step()
            if pause:
                with optimizer.paused():
                    pause[0].set()
                    wait(pause[1])
    except paceline.InvalidArgument as error:
        print("refused:", error)
        os._exit(3)
    worker.close()


def main(home):
    def rows():
        return paceline.observe(job).read({"weight": list(range(20))})["weight"].ravel()

    pause = mp.Event(), mp.Event()
    with paceline.local_cluster(1) as job:
        finish(start(day, job, "day 1", 10))
        paceline.checkpoint(f"{home}/night", job)
        second = start(day, job, "day 2", 20, pause)
        wait(pause[0])
        if not CONTROL:
            paceline.restore(f"{home}/night", job, replace=True)
        pause[1].set()
        second.join(60)
        if second.exitcode == 3:
            return False
        finish(second)
        before = rows()
        finish(start(day, job, "day 2", 20))  # It has nothing left to train.
        after = rows()
    print("expected: a restart that trains nothing changes no row")
    print(
        f"seen: {(before != after).sum()} rows changed. New ids had {before[10:13]}, now "
        f"{after[10:13]}"
    )
    return (before != after).any()


if __name__ == "__main__":
    conclude(in_folder, main)
