"""An epoch takes its loader in slices, with a named edit after each. After a restart, the last
slices are never trained and the first is trained twice, with no error.

The control has no crash. In older versions every batch is trained at least once.
Kind: lost data
Needs: an ordinary fault
Promise: A1 and A7 (docs/pytorch.md, first lines)
Cause: python/paceline/torch/loop/loop.py ends a loop for which Course.is_loop_done holds without
  drawing its batches, so the next loop over the same iterator gets them.
"""

import contextlib
from itertools import islice

import torch

import paceline
import paceline.torch as pt

import verdict


def launch(job, crashes):
    with contextlib.suppress(KeyboardInterrupt), paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for epoch in optimizer.epochs("run", 1):
            batches = iter(torch.utils.data.DataLoader(range(6)))
            for part in range(3):
                for item in optimizer.steps(islice(batches, 2)):
                    (-model[0][item]).backward()
                    optimizer.step()
                with optimizer.editing(f"clamp {epoch} {part}"):
                    model[0].data.clamp_(max=9)
                if crashes and part == 1:
                    raise KeyboardInterrupt


def main(job, scratch, control):
    launch(job, crashes=not control)
    launch(job, crashes=False)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return 0 in counts


verdict.conclude(verdict.on_patient_cluster, main)
