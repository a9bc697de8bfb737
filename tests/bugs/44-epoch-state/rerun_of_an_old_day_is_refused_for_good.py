"""A script trains the days that it is given. One launch catches up on Monday and Tuesday, and the
next has Wednesday. Both end well. A repeat of Monday's task should train nothing and end, but
close() raises, each time: the job "has not ended". The script validates nothing.

In the control there is no Wednesday. With --stop there is none either, but the first launch ends
with stop_job().
Kind: broken promise (an error where it should work)
Needs: plain use
Promise: docs/pytorch.md: what is finished under a name is skipped
"""
# Variants: --stop

import sys

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, days, stops=False):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(4)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for day in days:
            for item in optimizer.steps(paceline.Pass(day, 4, 1, fingerprint=day)):
                (-model[0][item]).backward()
                optimizer.step()
        if stops:
            optimizer.stop_job()


def main(job, scratch, control):
    stops = "--stop" in sys.argv and not control
    launch(job, ["monday", "tuesday"], stops)
    if not (control or stops):
        launch(job, ["wednesday"])
    try:
        launch(job, ["monday"])
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
