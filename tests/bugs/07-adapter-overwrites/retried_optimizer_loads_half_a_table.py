"""pt.Optimizer fails while it loads convert(values=...), as on a passing read error or Ctrl-C, and
is called again. It finishes the table with the rest of its starting rows missing, and says nothing.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude

ROWS, PIECE = 1000, 100


def pretrained(fails):
    for start in range(0, ROWS, PIECE):
        if fails and start == 3 * PIECE:
            raise OSError("the file server did not answer")
        yield torch.arange(start, start + PIECE), torch.ones(PIECE, 4)


def main(control):
    model = nn.ModuleDict({"words": nn.Embedding(ROWS, 4, device="meta")})
    pt.convert(model, init=paceline.Constant(0), values={"words": pretrained(not control)})
    with paceline.local_cluster(shards=1, replicas=1, durability="memory") as job:
        with paceline.connect(job) as worker:
            for attempt in range(2):
                try:
                    pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
                    break
                except (OSError, paceline.InvalidArgument) as error:
                    print(f"attempt {attempt + 1} failed: {error}")
            else:
                return 0
        rows = paceline.observe(job).read({"words.weight": range(ROWS)})["words.weight"]
    loaded = int(rows[:, 0].sum())
    print(f"expected a refusal or {ROWS} starting rows; the finished table has {loaded}")
    return int(loaded != ROWS)


if __name__ == "__main__":
    conclude(main, CONTROL)
