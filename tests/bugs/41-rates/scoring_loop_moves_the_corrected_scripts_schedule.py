"""A loop that only scores over a pass is refused only once the job has its batches. The corrected
script must not go on further down the schedule for them.
In the control that loop has scheduler=[] from the start.

Promise: only the loops that have a scheduler move it
Kind: wrong answer
"""

import torch
from one_weight import is_refused
from rated import train

import paceline
import paceline.torch as pt

import verdict


def script(job, told):
    model, rates = torch.nn.ParameterList([torch.zeros(1)]), []
    sgd = torch.optim.SGD(model, lr=1)
    decay = torch.optim.lr_scheduler.ExponentialLR(sgd, 0.5)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, scheduler=decay)
        for name in "first", "second":
            rates += train(model[0], optimizer, name)
            held_out = paceline.Pass(f"after {name}", 4, 1, fingerprint="data")
            for _ in optimizer.steps(held_out, scheduler=told):
                optimizer.skip()
    return rates


def main(job, _, control):
    if not (control or is_refused("scheduler=[]", script, job, None)):
        return True
    print("the corrected script trains at", rates := script(job, []))
    return rates[-1:] != [0.5]


verdict.conclude(verdict.on_patient_cluster, main)
