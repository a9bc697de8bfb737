"""For a table of over 2^28 weights, `.to("cpu", copy=True)` on its state_dict() entry makes no
copy: the result follows the job. Loading such a best state back restores the tower and silently
leaves the last rows.
"""

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder

ROWS = 1000 if CONTROL else 10**9


def main(home):
    ids = torch.arange(64)
    with torch.device("meta"):
        model = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
    pt.convert(model).to_empty(device="cpu")
    nn.init.normal_(model[0].weight)
    model[1].reset_parameters()

    def train():
        for batch in optimizer.steps([ids] * 8):
            optimizer.zero_grad()
            log_loss(model(batch).squeeze(1), (batch % 2).float()).backward()
            optimizer.step()

    with paceline.local_cluster(1) as job, paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=2.0), model, worker)
        train()
        try:
            with optimizer.paused(), torch.no_grad():
                validated = model(ids)
                best = {name: it.to("cpu", copy=True) for name, it in model.state_dict().items()}
            train()
            model.load_state_dict(best)
            gap = (model(ids) - validated).abs().max().item()
        except paceline.Error as error:
            print("refused:", error)
            gap = 0
    print(f"expected: the restored model predicts as it did\nseen: its logits differ by {gap:.4f}")
    return gap > 1e-5


if __name__ == "__main__":
    conclude(in_folder, main)
