"""While one thread calls a served model, another uses one of its parts outside any snapshot. That
must raise, since its next use may have another version. In the control, no call is under way.

Promise: docs/pytorch.md, rule 9
Kind: wrong answer
"""
# Open: a call may run its parts in other threads, and only the main thread is known to be none.

import threading
from concurrent.futures import ThreadPoolExecutor

import torch

import paceline
import paceline.torch as pt

import verdict

has_begun, may_end = threading.Event(), threading.Event()


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.top = torch.nn.Linear(1, 1)

    def forward(self):
        has_begun.set()
        may_end.wait(60)


def main(job, scratch, control):
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD((model := Model()).parameters(), 1), model, worker)
    pt.attach(served := Model(), job)
    with ThreadPoolExecutor() as pool:
        if not control:
            pool.submit(served)
            verdict.need(has_begun.wait(60), "the call begins")
        try:
            pool.submit(served.top, torch.ones(1)).result()
        except paceline.Error as error:
            verdict.need("snapshot" in str(error), "the error says what to write")
            return False
        finally:
            may_end.set()
    return True


verdict.conclude(verdict.on_patient_cluster, main)
