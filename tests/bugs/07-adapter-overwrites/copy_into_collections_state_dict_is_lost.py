"""A script restores its best weights by copying them into the tensors of state_dict(), in
editing(). That writes the dense weights and converted tables, but silently no collection's rows.
"""

import copy

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def main(job, *_):
    rows = pt.EmbeddingCollection({"user": 1}, values={"user": torch.ones(2, 1)})
    model = nn.ModuleDict({"rows": rows, "top": nn.Linear(1, 1)})
    sgd = torch.optim.SGD(model.parameters(), lr=0.2)
    optimizer = pt.Optimizer(sgd, model, paceline.connect(job), run="day", resume=False)

    def scores():
        return model.top(rows({"user": torch.arange(2)})["user"]).flatten()

    def train():
        for _ in optimizer.steps(range(2)):
            optimizer.zero_grad()
            scores().sum().backward()
            optimizer.step()

    train()
    best, expected = copy.deepcopy(model.state_dict()), scores().tolist()
    train()
    try:
        with optimizer.editing("the best"):
            if CONTROL:
                model.load_state_dict(best)
            for name, tensor in () if CONTROL else model.state_dict().items():
                tensor.copy_(best[name])
    except RuntimeError as error:  # PyTorch's, for a read-only tensor.
        print(f"refused: {error}")
        return False
    seen = scores().tolist()
    print(f"the best model gave {expected}, and the restored one {seen}")
    return not torch.allclose(torch.tensor(seen), torch.tensor(expected))


if __name__ == "__main__":
    torch.manual_seed(0)
    conclude(on_cluster, main)
