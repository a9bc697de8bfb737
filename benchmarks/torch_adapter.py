"""What paceline.torch costs a step, when the same ids are spread over few or many tables.

    python benchmarks/torch_adapter.py [--tables 1 26 240] [--kinds local collection convert]

One worker trains on a default cluster. `local` is plain PyTorch with sparse embeddings.
The script's CPU time leaves out all waiting, and the library's own threads.
"""

import argparse
import statistics
import time

import torch
from torch import Tensor, nn

import paceline
import paceline.torch as pt

IDS, DIM, ROWS, TOWER, WARM_UP = 26 * 1024, 16, 1_000_000, 550_000, 10


class Model(nn.Module):
    """Its tower is as large as a DLRM's, but computes next to nothing."""

    def __init__(self, kind: str, tables: int) -> None:
        super().__init__()
        self.names = [f"table{index}" for index in range(tables)]
        self.tower = nn.ParameterList([torch.ones(TOWER // 16) for _ in range(16)])
        self.collection = kind == "collection"
        self.tables = (
            pt.EmbeddingCollection(dict.fromkeys(self.names, DIM))
            if self.collection
            else nn.ModuleDict(
                {it: nn.Embedding(ROWS // tables, DIM, sparse=True) for it in self.names}
            )
        )

    def forward(self, ids: Tensor) -> Tensor:
        columns = dict(zip(self.names, ids.unbind(1), strict=True))
        if self.collection:
            rows = list(self.tables(columns).values())
        else:
            rows = [self.tables[name](column) for name, column in columns.items()]
        return torch.cat(rows, 1).square().mean() + sum(it.mean() for it in self.tower.parameters())


def measure(kind: str, tables: int, steps: int) -> tuple[float, float]:
    """The median step's milliseconds: of the script's CPU, and in all."""
    torch.manual_seed(0)
    batches = ((ROWS // tables) ** torch.rand(WARM_UP + steps, IDS // tables, tables)).long() - 1
    model = pt.convert(Model(kind, tables)) if kind == "convert" else Model(kind, tables)
    optimizer, marks = torch.optim.Adagrad(model.parameters()), []
    with paceline.local_cluster() as job, paceline.connect(job) as worker:
        if kind != "local":
            optimizer = pt.Optimizer(optimizer, model, worker)
        for ids in batches if kind == "local" else optimizer.steps(batches):
            optimizer.zero_grad()
            model(ids).backward()
            optimizer.step()
            marks.append((time.thread_time(), time.perf_counter()))
    cpu, wall = torch.tensor(marks[WARM_UP:], dtype=torch.float64).diff(dim=0).T.tolist()
    return 1000 * statistics.median(cpu), 1000 * statistics.median(wall)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", nargs="+", type=int, default=[1, 26, 240])
    parser.add_argument("--kinds", nargs="+", default=["local", "collection", "convert"])
    parser.add_argument("--steps", type=int, default=100)
    options = parser.parse_args()
    torch.set_num_threads(1)
    torch.sparse.check_sparse_tensor_invariants.disable()
    for kind in options.kinds:
        for tables in options.tables:
            cpu, wall = measure(kind, tables, options.steps)
            print(f"{kind:10} {tables:4} tables: {cpu:6.1f} ms of CPU, {wall:6.1f} ms in all")


if __name__ == "__main__":
    main()
