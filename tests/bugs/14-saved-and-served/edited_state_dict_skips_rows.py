"""A script changes the tensors of state_dict() in place, as for shrinking or averaging weights, and
loads it back. The tower takes the change, and a collection's rows silently do not.
"""

import copy

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows, self.top = pt.EmbeddingCollection({"ad": 4}), nn.Linear(4, 1)

    def forward(self, ids):
        return self.top(self.rows({"ad": ids})["ad"]).squeeze(1)


def main(home):
    ids = torch.arange(64)
    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        model = Model()
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.5), model, worker)
        for batch in optimizer.steps([ids] * 4):
            optimizer.zero_grad()
            log_loss(model(batch), (batch % 2).float()).backward()
            optimizer.step()
        try:
            state = model.state_dict()
            for name in [name for name in state if state[name].is_floating_point()]:
                if CONTROL:
                    state[name] = state[name] * 0.5
                else:
                    state[name] *= 0.5
            wanted = copy.deepcopy(state)
            model.load_state_dict(state)
            optimizer.refresh()
            wrong = [name for name, it in model.state_dict().items() if not it.equal(wanted[name])]
        except paceline.Error as error:
            print("refused:", error)
            optimizer.refresh()
            wrong = []
    print(f"expected: the job holds what was loaded\nseen: it differs in {wrong}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
