"""A trainer replaces a 40 MB buffer, well within the stated 256 MiB, while a follower serves. The
job commits it in pieces, the follower picks up a version with half of it, and every call then
stalls for 30 s and fails. There is no fault.
"""

import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder

FLOATS = 1_000_000 if CONTROL else 10_000_000


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.top = nn.Linear(1, 1)
        self.register_buffer(
            "index", torch.zeros(FLOATS)
        )  # Such as the ads' vectors for retrieval.

    def forward(self, values):
        return self.top(values) + self.index[0]


def server(job, ready, done, results):
    model, longest, errors = Model().eval(), 0, []
    with pt.follow(model, job), torch.no_grad():
        ready.set()
        while not done.is_set():
            began = time.monotonic()
            try:
                model(torch.ones(1))
            except paceline.Error as error:
                errors.append(str(error))
                done.set()
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.005)
    results.put((longest, errors))


def trainer(job, started, ready, done):
    model, worker = Model(), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker, run="day")
    started.set()
    wait(ready)
    for turn in range(6):
        for batch in optimizer.steps([torch.ones(1)] * 2):
            optimizer.zero_grad()
            model(batch).sum().backward()
            optimizer.step()
        with optimizer.editing(f"index {turn}"):
            model.index.normal_()
        if done.wait(1):
            break
    worker.close()


def main(home):
    started, ready, done, results = mp.Event(), mp.Event(), mp.Event(), mp.Queue()
    with paceline.local_cluster(1) as job:
        training = start(trainer, job, started, ready, done)
        wait(started)
        serving = start(server, job, ready, done, results)
        finish(training)
        done.set()
        longest, errors = results.get(timeout=90)
        finish(serving)
    print("expected: every call is answered from a whole version")
    print(f"seen: the longest call took {longest:.1f} s, and the errors are {errors}")
    return errors


if __name__ == "__main__":
    conclude(in_folder, main)
