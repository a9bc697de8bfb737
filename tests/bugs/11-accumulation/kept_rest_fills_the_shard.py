"""A lone script clips by hand and carries each rest on. Its tables take 60% of their shard's limit.
The kept rest takes the shard past that, so the next epoch's new rows are refused, in every
relaunch too. With --control the passes leave no rest.
"""

from pathlib import Path

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import CONTROL, conclude, in_folder

BATCHES = 6 if CONTROL else 5


def train(job):
    rows, layer = pt.EmbeddingCollection({"a": 8}), nn.Linear(8, 20 * 2**15, bias=False)
    model = nn.ModuleList([rows, layer])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.Adam(model.parameters()), model, worker)
        for epoch in optimizer.epochs("run", 2):
            for i, items in enumerate(optimizer.steps(paceline.Pass(f"e{epoch}", BATCHES, 1))):
                layer(rows({"a": torch.as_tensor(items) + epoch * BATCHES})["a"]).sum().backward()
                if (i + 1) % 3 == 0:
                    nn.utils.clip_grad_norm_(model.parameters(), 1)
                    optimizer.step()
                    optimizer.zero_grad()


def main(folder):
    folder = Path(folder) / "job"
    with paceline.local_cluster(1, replicas=1, folder=folder):
        file = folder / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 200"))
    print("expected: both epochs are trained")
    with paceline.local_cluster(folder=folder) as job:
        for launch in range(3):
            try:
                train(job)
                return launch > 0
            except paceline.PushRefused as error:
                print("seen:", error)
    return True


if __name__ == "__main__":
    conclude(in_folder, main)
