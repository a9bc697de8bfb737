"""An epoch retries its loop over a list after an error in its first batch, makes a named edit,
and crashes. The restart trains the list again on top of the edit, and is then refused.

With --second the error comes in the third batch, and a second list is trained before the edit. The
restart trains that one again. The control has no caught error.
Kind: wrong answer
Needs: an ordinary fault
Promise: docs/pytorch.md: "in `epochs()`, a loop that has trained yields nothing again once the job
  has made a named edit after it ... A restart knows the batches of a list"
Cause: a try with no gradient is not in OwnLoops._trained, so the whole retry does not stand for it.
  With --second, the restart's second loop is compared with the first one's retry.
"""
# Open: a retry takes a loop's number, and a restart's loops are compared by number
# Variants: --second

import sys

import torch

import paceline
import paceline.torch as pt

import verdict

SECOND = "--second" in sys.argv


def launch(job, fails, crashes):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(8)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            for rows in [[0, 1, 2, 3], [4, 5, 6, 7]][: 1 + SECOND]:
                while True:
                    try:
                        for row in optimizer.steps(rows):
                            if fails and row == 2 * SECOND:
                                fails = False
                                raise MemoryError
                            (-model[0][row]).backward()
                            optimizer.step()
                        break
                    except MemoryError:
                        pass
            with optimizer.editing(f"decay {epoch}"):
                model[0].data.mul_(0.5)
            if crashes:
                raise KeyboardInterrupt


def main(job, scratch, control):
    def weights():
        return paceline.observe(job).read({"0": None})["0"].tolist()

    try:
        launch(job, fails=not control, crashes=True)
    except KeyboardInterrupt:
        wanted = weights()
    try:
        launch(job, fails=False, crashes=False)
    except paceline.InvalidArgument as error:
        print("refused:", error)
    print("after the edit:", wanted, "after the restart:", weights())
    return weights() != wanted


verdict.conclude(verdict.on_patient_cluster, main)
