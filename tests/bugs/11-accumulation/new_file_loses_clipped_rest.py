"""A lone script that clips by hand trains a folder's new files, saves the model and sleeps, again
and again. It is killed in its sleep, and a file comes before the restart. The kept rest of the
accumulation is thrown away. With --control there is no kill.
"""

# Open: expected to fail.

import os
import signal

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import start
from verdict import conclude, need, on_cluster

DAYS = range(5), range(5, 11)
ROWS = 11


def deliver(folder, day):
    (folder / f"{day}.txt").write_text("".join(f"{it}\n" for it in DAYS[day]))
    os.utime(folder / f"{day}.txt", (1000 + day, 1000 + day))


def train(job, folder, days, is_killed):
    model = nn.Linear(ROWS, 1, bias=False)
    nn.init.zeros_(model.weight)
    worker = paceline.connect(job, name="trainer")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    for day in days:
        deliver(folder, day)
        for i, batch in enumerate(optimizer.steps(paceline.FilePass("clicks", folder, batch=1))):
            model(torch.eye(ROWS)[int(batch[0])]).sum().backward()
            if (i + 1) % 3 == 0:
                nn.utils.clip_grad_value_(model.parameters(), 0.5)
                optimizer.step()
                optimizer.zero_grad()
        model.state_dict()
    if is_killed:
        os.kill(os.getpid(), signal.SIGKILL)
    worker.close()


def main(job, folder, control):
    if not control:
        start(train, job, folder, [0], True).join(100)
    (last := start(train, job, folder, [0, 1] if control else [1], False)).join(100)
    need(last.exitcode == 0, "the last launch ends")
    weights = paceline.observe(job).read({"weight": None})["weight"].ravel()
    print(f"expected: each row is trained\nseen: {weights}")
    return not weights.all()


if __name__ == "__main__":
    conclude(on_cluster, main)
