"""A loop that accumulates gradients is left by `break` to validate, and then goes on with the same
pass. The batches of the unfinished step are handed out again, but their gradient is kept too, so
they are silently trained twice.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder

ITEMS, BATCH, EVERY = 320, 4, 4
VALIDATE_EVERY = 12 if CONTROL else 10  # Batches.


class Model(nn.Module):
    """Training an item lowers its own row by 1, and nothing else does."""

    def __init__(self):
        super().__init__()
        self.rows = nn.Embedding(ITEMS, 1)
        nn.init.zeros_(self.rows.weight)

    def forward(self, ids):
        return self.rows(ids).sum()


def main(home):
    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        model = pt.convert(Model())
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
        count, is_done = 0, False
        try:
            while not is_done:
                for batch in optimizer.steps(paceline.Pass("day 1", ITEMS, BATCH)):
                    model(torch.as_tensor(batch)).backward()
                    count += 1
                    if count % EVERY == 0:
                        optimizer.step()
                        optimizer.zero_grad()
                    if count % VALIDATE_EVERY == 0:
                        break
                else:
                    is_done = True
                with optimizer.paused(), torch.no_grad():
                    model(torch.arange(ITEMS))
            optimizer.step()  # Whatever is left.
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return False
        times = (-model.state_dict()["rows.weight"]).round().long().flatten()
    seen = dict(enumerate(times.bincount().tolist()))
    print(f"expected: {ITEMS} items trained once\nseen: {{times trained: items}} = {seen}")
    return seen.get(1) != ITEMS


if __name__ == "__main__":
    conclude(in_folder, main)
