"""If a large meta table is a subclass of nn.Embedding with its own forward, torch.export of the
loaded model succeeds, but the program raises on every call.

A hashing embedding is such a subclass. It trains, loads and scores. F.embedding(ids, table.weight)
fails likewise. The control hashes in the parent module.
Kind: crash
Needs: plain use
Promise: V29 (docs/serving.md, PyTorch models: load is for torch.export, also of a table with over
  2**28 weights)
Cause: python/paceline/torch/tables/tracing.py:make_traceable passes over any module whose forward
  is not PyTorch's own, so the program keeps a lookup in a Table with no memory.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Hashed(nn.Embedding):
    def forward(self, ids):
        return super().forward(ids % self.num_embeddings)


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.ad = (nn.Embedding if verdict.CONTROL else Hashed)(10**8, 4, device="meta")
        pt.convert(self, init=paceline.Normal(0.1))

    def forward(self, ids):
        return self.ad(ids % 10**8 if verdict.CONTROL else ids).sum(1)


def main(job, folder, _):
    model, served, ids = Model(), Model(), torch.arange(8) * 1234567891
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        for batch in optimizer.steps([ids[:4]] * 5):
            model(batch).square().mean().backward()
            optimizer.step()
        wanted = model(ids)
    paceline.export(folder / "model", job)
    pt.load(served, folder / "model")
    verdict.need(torch.allclose(served(ids), wanted), "the load")
    try:
        program = torch.export.export(served, (ids,))
    except paceline.Error as error:
        print("refused:", error)
        return False
    try:
        return not torch.allclose(program.module()(ids), wanted)
    except ValueError as error:
        print("the program raises:", error)
        return True


verdict.conclude(verdict.on_cluster, main)
