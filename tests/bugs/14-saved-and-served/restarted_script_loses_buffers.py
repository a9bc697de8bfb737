"""A script that has taken no step, as after a restart at the end of training, loses every change to
its buffers and extra state. Here it recomputes BatchNorm's statistics and sets a calibration
buffer, and neither export() nor close() saves or refuses them.
"""

import os
import signal

import torch
from torch import nn

import paceline

from ads_model import IDS, Model, differences, exported, join, train
from forks import finish, mp, start
from verdict import CONTROL, conclude, in_folder


class Model(Model):
    def __init__(self):
        super().__init__()
        self.top = nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 1))


def script(job, home, crashes, results):
    model, worker, optimizer = join(job, rank=0)
    for epoch in optimizer.epochs("day 1", 2):
        train(model, optimizer, paceline.Pass(f"day 1, {epoch}", len(IDS), 256))
    if crashes:
        os.kill(os.getpid(), signal.SIGKILL)
    try:
        optimizer.refresh()
        torch.optim.swa_utils.update_bn([IDS[IDS % 2 == 1]], model)
        model.calibration.fill_(-2.0)
        shipped = exported(job, home)
        wrong = differences(model.state_dict(), shipped)
        worker.close()
    except paceline.Error as error:
        print("refused:", error)
        wrong = {}
    results.put(wrong)


def main(home):
    results = mp.Queue()
    with paceline.local_cluster(1) as job:
        if not CONTROL:
            first = start(script, job, home, True, results)
            first.join(60)
            assert first.exitcode == -signal.SIGKILL
        finish(start(script, job, home, False, results))
    wrong = results.get(timeout=10)
    print(f"expected: the export equals the model's state_dict()\nseen: it differs in {wrong}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
