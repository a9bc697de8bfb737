"""Merely reading `weight[i]` of a meta table or a collection above Optimizer gives zeros, and makes
that row start at zero in the job.

So `print(weight[5])` changes the model, and `weight[1] = weight[5]` zeroes both rows. With --write,
the reverse: a row that the script zeroes itself, as for padding, silently gets its values= all the
same. The control reads nothing.
Kind: wrong answer
Needs: plain use
Promise: A1, A21 (docs/pytorch.md: the job starts from the model that rank 0 gives); A71
  (docs/pytorch-models.md, Converting)
Cause: python/paceline/torch/tables/table.py:Table._starting_row adds a row of zeros to `held` for
  __getitem__ too, and Rows.starting_pieces lets values= come after those.
"""

# Variants: --write
import sys

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    ids, wanted = torch.arange(10), torch.ones(10, 4)
    model = nn.Sequential(nn.Embedding(10**9, 4, device="meta"))
    try:
        if "--write" in sys.argv:
            pt.convert(model, init=paceline.Constant(1), values={"0": [(ids, wanted.clone())]})
            model[0].weight.data[5].zero_()
            wanted[5] = 0
        else:
            nn.init.ones_(pt.convert(model)[0].weight)
            if not control:
                print("row 5 reads as", model[0].weight[5])
        worker = paceline.connect(job)
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
    except ValueError as error:
        print("refused:", error)
        return False
    print("the job's row 5 is", model(ids)[5].tolist(), "and PyTorch's", wanted[5].tolist())
    return not torch.equal(model(ids), wanted)


verdict.conclude(verdict.on_cluster, main)
