"""In PyTorch a slice of a weight, or a NumPy array over it, follows the training. Of a converted
table they silently keep their first values. The control takes them after the training.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, on_cluster


def script(wrap):
    model = nn.Embedding.from_pretrained(torch.zeros(2, 1), freeze=False)
    optimizer, batches = wrap(model)

    def views():
        return model.weight.detach()[:1], model.weight.detach().numpy()

    kept = views()
    for _ in batches:
        optimizer.zero_grad()
        model(torch.arange(2)).sum().backward()
        optimizer.step()
    return [it.tolist() for it in (views() if CONTROL else kept)]


def main(job, *_):
    def connected(model):
        sgd = torch.optim.SGD(pt.convert(model).parameters(), lr=1)
        optimizer = pt.Optimizer(sgd, model, paceline.connect(job))
        return optimizer, optimizer.steps(range(3))

    expected = script(lambda model: (torch.optim.SGD(model.parameters(), lr=1), range(3)))
    seen = script(connected)
    print(f"PyTorch:  {expected}\nPaceline: {seen}")
    return seen != expected


if __name__ == "__main__":
    conclude(on_cluster, main)
