"""A script starts one table of a collection from another's rows, by way of state_dict() and
load_state_dict(). With --keys it gives a table's rows other ids. The load says that all keys
matched, and silently writes nothing.
"""

# Variants: --keys

import sys

import torch

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster

KEYS = "--keys" in sys.argv


def main(job, *_):
    model = pt.EmbeddingCollection({"viewed": 1, "clicked": 1}, init=paceline.Constant(0))
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(optimizer, model, paceline.connect(job))
    ids = torch.arange(3)
    for _ in optimizer.steps(range(2)):
        optimizer.zero_grad()
        (-model({"viewed": ids})["viewed"].sum()).backward()
        optimizer.step()

    state = model.state_dict()
    if CONTROL:
        state = {name: it.clone() for name, it in state.items()}
    if KEYS:
        state["viewed.keys"] = state["viewed.keys"] + 100
    else:
        state["clicked.keys"], state["clicked.values"] = (
            state["viewed.keys"],
            state["viewed.values"],
        )
    try:
        print(model.load_state_dict(state))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    table, where = ("viewed", ids + 100) if KEYS else ("clicked", ids)
    seen = paceline.observe(job).read({table: where.numpy()})[table].ravel().tolist()
    print(f"Loaded {[2.0] * 3}, and the job has {seen}")
    return seen != [2.0] * 3


if __name__ == "__main__":
    conclude(on_cluster, main)
