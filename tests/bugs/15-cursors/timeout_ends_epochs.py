"""After one Unavailable, the iterator of optimizer.epochs(timeout=) is dead. Asked again, it says
that it has ended, with epochs untrained. With --control the script calls epochs() anew.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster

EPOCHS = 3


def main(job, _, control):
    model, given, slow = nn.Linear(1, 1), set(), None
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        epochs = optimizer.epochs("run", EPOCHS, timeout=2)
        while True:
            try:
                for epoch in epochs:
                    if not given:  # Another worker is late for this epoch's end.
                        slow = paceline.connect(job, "slow")
                        slow.barrier("run", 0)
                    given.add(epoch)
                break
            except paceline.Unavailable as error:
                print(error)
                if slow:
                    slow.close()
                if control:
                    epochs = optimizer.epochs("run", EPOCHS, timeout=60)
    print(f"expected the loop to end after {EPOCHS} epochs; it gave {sorted(given)}")
    return len(given) != EPOCHS


if __name__ == "__main__":
    conclude(on_cluster, main)
