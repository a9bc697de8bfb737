"""A feature with expire_after that is left out of the model for a while, with strict=False, comes
back with a random padding row, which no step can mend.

Every padded position then adds that vector. The control keeps the feature in the model, unused.
Kind: wrong answer
Needs: plain use
Promise: A70 (docs/pytorch-models.md, Converting: a padding row does not expire); A79 (a feature
  that the model lacks is left in the job)
Cause: python/paceline/torch/model/expiry.py:Expiry.keep_alive saves only the present model's
  padding rows, and layout.py:Layout.growing_atoms writes none for a table that the job still has.
"""

import uuid

import torch

import paceline
import paceline.torch as pt

import verdict

ids = torch.arange(10)


def script(job, features, used):
    model = pt.EmbeddingCollection(dict.fromkeys(features, 4), padding_idx=0, expire_after=20)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), lr=0.1),
            model,
            worker,
            strict=False,
            run=uuid.uuid4().hex,
        )
        for batch in optimizer.steps([dict.fromkeys(used, ids)] * 200):
            sum(model(batch).values()).square().mean().backward()
            optimizer.step()
        return model(dict.fromkeys(features, ids[:1]))


def main(job, _, control):
    both = ["user", "history"]
    script(job, both, both)
    script(job, both if control else ["user"], ["user"])
    try:
        padding = script(job, both, both)["history"]
    except ValueError as error:
        print("refused:", error)
        return False
    print("the padding row is", padding.tolist())
    return padding.any()


verdict.conclude(verdict.on_cluster, main)
