"""An epoch takes its stream in two parts. After each it scores in steps() and makes a named edit.
The loop over the first part is entered again after a caught error. After a crash, the restart
trains that part's rest again, and never trains the stream's last rows. No error.

The control has the same error and crash, and no scoring loop.
Kind: lost data (rows that are never trained), in silence
Needs: an ordinary fault
Promise: CHANGELOG.md: "A restart that has trained nothing in the epoch need not repeat a retried
  loop to pass its edit, and passes over the retry's part of a stream"
Cause: OwnLoops.on_skipped is only the latest loop's, and come_to() clears it. So the scoring loop
  takes the place of the stream's, and nobody draws the retry's batches.
"""
# Open: lost data.

import contextlib
from itertools import islice

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, fails, crashes):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(12), torch.zeros(1)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            stream = iter(range(12))
            for half in range(2):
                part = islice(stream, 6)
                while True:
                    try:
                        for row in optimizer.steps(part):
                            (-model[0][row]).backward()
                            optimizer.step()
                            if fails and row == 1:
                                fails = False
                                raise OSError("as from a logger")
                        break
                    except OSError:
                        pass
                if not verdict.CONTROL:
                    for _ in optimizer.steps(range(2)):
                        optimizer.skip()
                with optimizer.editing(f"edit {epoch} {half}"):
                    model[1].data.add_(1)
                if crashes:
                    raise KeyboardInterrupt


def main(job, *_):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, fails=True, crashes=True)
    launch(job, fails=False, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each row was trained:", counts)
    return 0 in counts


verdict.conclude(verdict.on_patient_cluster, main)
