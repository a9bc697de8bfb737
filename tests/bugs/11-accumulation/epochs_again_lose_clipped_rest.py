"""A lone script clips by hand, carries the rest of each pass on, and takes a checkpoint after each
loop. After RolledBack it loops over epochs() again in the same process, and does not get the rest
back. With --control there is no rollback.
"""

# Open: expected to fail.

from contextlib import suppress

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

BATCHES, EPOCHS = 5, 3


def main(job, folder, control):
    model = nn.Linear(EPOCHS * BATCHES, 1, bias=False)
    nn.init.zeros_(model.weight)
    worker = paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)

    def train(is_first):
        for epoch in optimizer.epochs("run", EPOCHS):
            for items in optimizer.steps(paceline.Pass(f"e{epoch}", BATCHES, 1)):
                ids = items + epoch * BATCHES
                if ids[0] == 9 and is_first and not control:
                    paceline.restore(folder / "saved", job, replace=True)
                model(torch.eye(EPOCHS * BATCHES)[ids]).sum().backward()
                if (ids[0] + 1) % 3 == 0:
                    nn.utils.clip_grad_value_(model.parameters(), 0.5)
                    optimizer.step()
                    optimizer.zero_grad()
            if epoch == 0 and is_first:
                paceline.checkpoint(folder / "saved", job)

    with suppress(paceline.RolledBack):
        train(True)
    train(False)
    worker.close()
    trained = paceline.observe(job).read({"weight": None})["weight"].ravel() != 0
    print(f"expected: each item is trained\nseen: {trained.astype(int)}")
    return not trained.all()


if __name__ == "__main__":
    conclude(on_cluster, main)
