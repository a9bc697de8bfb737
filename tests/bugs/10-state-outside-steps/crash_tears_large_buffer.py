"""A worker is killed while it saves a changed 64 MB buffer, well within the stated 256 MiB. The job
keeps half of the old value and half of the new, and from then on no worker can start on it: making
the optimizer waits 30 s and fails.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.top = nn.Linear(1, 1)
        self.register_buffer("index", torch.zeros(16_000_000))  # Such as the ads' vectors.

    def forward(self, values):
        return self.top(values)


def trainer(job, saving, is_watched, results):
    model, worker = Model(), paceline.connect(job)
    try:
        inner = torch.optim.SGD(model.parameters(), lr=0.1)
        optimizer = pt.Optimizer(inner, model, worker, rank=0, run="day")
    except paceline.Error as error:
        return results.put(str(error))
    if results is not None:
        return results.put("it starts")
    for batch in optimizer.steps([torch.ones(1)] * 2):
        optimizer.zero_grad()
        model(batch).sum().backward()
        optimizer.step()
    with optimizer.editing("a new index"):
        model.index.normal_()
        saving.set()
        wait(is_watched)
    time.sleep(100)
    return None


def main(home):
    saving, is_watched, results = mp.Event(), mp.Event(), mp.Queue()
    with paceline.local_cluster(1) as job, paceline.observe(job) as observer:
        first = start(trainer, job, saving, is_watched, None)
        wait(saving)
        with observer.snapshot() as snapshot:
            sample = {"paceline.model": snapshot.keys("paceline.model")[::1000]}
        before, deadline = observer.read(sample)["paceline.model"], time.monotonic() + 60
        if not CONTROL:
            is_watched.set()
        while not CONTROL and (observer.read(sample)["paceline.model"] == before).all():
            assert time.monotonic() < deadline  # Until the first piece is committed.
        first.kill()
        first.join()
        finish(start(trainer, job, saving, is_watched, results))
    seen = results.get(timeout=10)
    print(f"expected: a restarted worker gets the old buffer or the new\nseen: {seen}")
    return "only part of" in seen


if __name__ == "__main__":
    conclude(in_folder, main)
