"""A collection that has both values= and padding_idx= gives the padding id a random row, which no
step ever corrects. Its docstring says that this row starts at zero, as in PyTorch.
"""

import torch

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude


def main(control):
    values = None if control else {"words": (torch.arange(1, 100), torch.ones(99, 4))}
    model = pt.EmbeddingCollection({"words": 4}, padding_idx=0, values=values)
    with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:  # noqa: SIM117
        with paceline.connect(job) as worker:
            pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
            row = model({"words": torch.tensor([0])})["words"][0].tolist()
    print(f"expected zeros for the padding id, and saw {row}")
    return int(any(row))


if __name__ == "__main__":
    conclude(main, CONTROL)
