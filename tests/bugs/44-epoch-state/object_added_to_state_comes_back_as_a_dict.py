"""An object with state_dict() that enters `state` in an epoch, such as an AveragedModel from
swa_start on, is a bare dict after a restart.

The job takes it with no error. Every later launch then fails with AttributeError, so the run cannot
be finished.
Kind: crash
Needs: ordinary fault
Promise: docs/pytorch.md: a script gets one process's result, or an error that says what to write
"""

import os
import signal

import torch
from torch.optim.swa_utils import AveragedModel

import paceline
import paceline.torch as pt

import forks
import verdict


def launch(job, dies, results):
    model, state = torch.nn.Linear(1, 1), {"swa": None}
    try:
        with paceline.connect(job, "trainer") as worker:
            optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
            for epoch in optimizer.epochs("run", 4, state):
                for _ in optimizer.steps(paceline.Pass(f"epoch {epoch}", 4, batch=1)):
                    if dies and epoch == 2:
                        os.kill(os.getpid(), signal.SIGKILL)
                    model(torch.ones(1)).sum().backward()
                    optimizer.step()
                if epoch >= 1:
                    if state["swa"] is None:
                        state["swa"] = AveragedModel(model)
                    state["swa"].update_parameters(model)
        results.put(f"averaged {int(state['swa'].n_averaged)}")
    except ValueError as error:
        results.put(f"refused: {error}")
    except AttributeError as error:
        results.put(repr(error))


def main(job, _, control):
    results = forks.mp.Queue()
    if not control:
        forks.start(launch, job, True, results).join()
    forks.finish(forks.start(launch, job, False, results))
    print(result := results.get())
    return not result.startswith(("averaged 3", "refused"))


verdict.conclude(verdict.on_cluster, main)
