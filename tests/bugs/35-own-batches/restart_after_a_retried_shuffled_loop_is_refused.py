"""An epoch retries its loop over a shuffled DataLoader after an error, makes a named edit, and
crashes. Each restart trains the loader again on top of the edit, and is then refused at the edit.

With --control the loader does not shuffle.
Kind: wrong answer, and a needless error for good
Needs: an ordinary fault
Promise: CHANGELOG.md: "A restart need not repeat a retried loop to pass its edit."
Cause: The try that was left had no digest, and the restart compares its only loop with that, not
  with the whole retry. So it trained, and Progress.skip_retries gave up once it had.
"""

import torch
from torch.utils.data import DataLoader, TensorDataset

import paceline
import paceline.torch as pt

import verdict


def launch(job, shuffle, is_first):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(8)])
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        loader, fails = DataLoader(TensorDataset(torch.arange(8)), 2, shuffle), is_first
        for epoch in optimizer.epochs("run", 2):
            while True:
                try:
                    for at, (batch,) in enumerate(optimizer.steps(loader)):
                        if fails and at == 2:
                            fails = False
                            raise MemoryError
                        (-model[0][batch].sum()).backward()
                        optimizer.step()
                    break
                except MemoryError:
                    pass
            with optimizer.editing(f"decay {epoch}"):
                model[0].data.mul_(0.5)
            if is_first:
                raise KeyboardInterrupt


def main(job, scratch, control):
    def total():
        return paceline.observe(job).read({"0": None})["0"].sum()

    try:
        launch(job, not control, is_first=True)
    except KeyboardInterrupt:
        wanted = (total() + 8) / 2
    for _ in range(3):
        try:
            launch(job, not control, is_first=False)
            break
        except paceline.InvalidArgument as error:
            print(f"refused, with a sum of {total()}:", error)
    print("PyTorch:", wanted, "the job:", total())
    return total() != wanted


verdict.conclude(verdict.on_patient_cluster, main)
