"""An epoch retries its loop after a caught error, and crashes in the retry, before its named edit.
Each restart trains the loop once more, and is then refused at the edit, since "other workers have
begun the next loop". There is no other worker.

The control has no caught error.
Kind: needless error, for good
Needs: an ordinary fault
Promise: CHANGELOG.md: "A restart need not repeat a retried loop to pass its edit."
Cause: the retry counts as a second loop, and so has closed the gap after the first to edits.
  skip_retries helps only if the job has the edit already.
"""
# Open: a retry counts as the next loop

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, errors):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(4)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 2):
            while True:
                try:
                    for row in optimizer.steps([0, 1, 2, 3]):
                        if errors and row == 2:
                            raise errors.pop(0)
                        (-model[0][row]).backward()
                        optimizer.step()
                    break
                except MemoryError:
                    pass
            with optimizer.editing(f"decay {epoch}"):
                model[0].data.mul_(0.5)


def main(job, scratch, control):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, [KeyboardInterrupt] if control else [MemoryError, KeyboardInterrupt])
    for _ in range(3):
        try:
            launch(job, [])
            return False
        except paceline.InvalidArgument as error:
            print("refused:", error)
    return True


verdict.conclude(verdict.on_patient_cluster, main)
