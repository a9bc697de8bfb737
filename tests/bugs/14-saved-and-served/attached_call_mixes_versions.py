"""One call of an attached model gives a tower of one version with rows of another, if the scoring
process is paused for 16 s during the call, or the call itself takes that long.
Under attach every call sees one whole version."""

import signal
import subprocess
import sys
import time
import uuid

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


class Model(nn.Module):
    """Each step adds 1 to the bias and to row 0, so the two are equal in every version."""

    def __init__(self, in_between=lambda: None):
        super().__init__()
        self.bias, self.rows = nn.Parameter(torch.zeros(1)), nn.Embedding(4, 1)
        nn.init.zeros_(self.rows.weight)
        self.in_between = in_between

    def forward(self, ids):
        tower = self.bias * 1
        self.in_between()
        return torch.cat([tower, self.rows(ids * 2)[0]])


def say_and_wait():
    print("in a call", flush=True)
    sys.stdin.readline()
    time.sleep(0.5)


def score(job):
    model = Model(say_and_wait)
    pt.attach(model, job)
    try:
        with torch.no_grad():
            print(*model(torch.tensor([0])).tolist(), flush=True)
    except paceline.SnapshotLost:
        print("refused refused", flush=True)


def train(job):
    model = pt.convert(Model())
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=1), model, worker, run=uuid.uuid4().hex
        )
        for ids in optimizer.steps([torch.tensor([0])] * 5):
            optimizer.zero_grad()
            (-model(ids).sum()).backward()
            optimizer.step()


def main(control):
    if "--score" in sys.argv:
        return score(sys.argv[-1])
    with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:
        train(job)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        scorer = subprocess.Popen([sys.executable, __file__, "--score", job], **pipes)
        try:
            assert scorer.stdout.readline() == "in a call\n"
            scorer.send_signal(signal.SIGSTOP)
            train(job)
            time.sleep(1 if control else 16)  # The adapter lets a version go after 10 idle seconds.
            scorer.send_signal(signal.SIGCONT)
            tower, row = scorer.communicate("\n", timeout=60)[0].split()
        finally:
            scorer.kill()
    print(f"expected one version, or an error; one call gave the tower {tower} and the row {row}")
    return int(tower != row)


if __name__ == "__main__":
    conclude(main, CONTROL)
