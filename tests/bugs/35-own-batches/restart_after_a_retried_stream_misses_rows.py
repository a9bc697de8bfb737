"""An epoch takes its stream in two parts, with a named edit between them. The loop over the first
part is entered again after a caught error, and goes on in that part. After a crash, the restart
trains the first part's rest again, and never trains the stream's last rows. No error.

The control has no caught error.
Kind: lost data (rows that are never trained), in silence
Needs: an ordinary fault
Promise: CHANGELOG.md: "A restart need not repeat a retried loop to pass its edit"; docs/pytorch.md:
  a restart "draws a stream's batches, and passes over them while they match"
Cause: the restart's only loop has the record of the try that was left, so it ends where that did.
  Progress.skip_retries then skips the retry, whose batches nobody draws from the stream.
"""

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
                with optimizer.editing(f"edit {epoch} {half}"):
                    model[1].data.add_(1)
                if crashes:
                    raise KeyboardInterrupt


def main(job, scratch, control):
    with contextlib.suppress(KeyboardInterrupt):
        launch(job, fails=not control, crashes=True)
    launch(job, fails=False, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each row was trained:", counts)
    return 0 in counts


verdict.conclude(verdict.on_patient_cluster, main)
