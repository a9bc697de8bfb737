"""A collection's state_dict() does not hold how untrained ids are drawn. The trainer sets that with
nn.init, as is usual, and a fresh model that loads best.pt silently scores every new id with rows of
N(0, 1) in place of the job's.
"""

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.rows, self.top = pt.EmbeddingCollection({"ad": 8}), nn.Linear(8, 1)

    def forward(self, ids):
        return self.top(self.rows({"ad": ids})["ad"]).squeeze(1)


def main(home):
    model, served, ids = Model(), Model(), torch.arange(100)
    if not CONTROL:
        nn.init.normal_(model.rows.weight, std=0.01)
    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.5), model, worker)
        for batch in optimizer.steps([ids[:50]] * 4):
            optimizer.zero_grad()
            log_loss(model(batch), (batch % 2).float()).backward()
            optimizer.step()
        with optimizer.paused(), torch.no_grad():
            validated = model(ids)
            torch.save(model.state_dict(), f"{home}/best.pt")
    try:
        served.load_state_dict(torch.load(f"{home}/best.pt"))
        gaps = (served(ids) - validated).abs()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    print("expected: the loaded model predicts as the saved one did")
    print(
        f"seen: logits differ by {gaps[:50].max():.3f} for trained ids, "
        f"{gaps[50:].max():.3f} for new"
    )
    return gaps.max() > 1e-5


if __name__ == "__main__":
    conclude(in_folder, main)
