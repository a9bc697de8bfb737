"""The pace of workers on one GPU, against plain PyTorch with the whole model on that GPU.

    python benchmarks/gpu_pace.py batch=4096,16384:width=16,64 batch=4096:rounds=8:workers=1,2

Each argument is a grid over the fields of `Case`. The model is a DCN-v2 with 26 converted tables,
and every case gets a fresh job on this machine. Without a GPU it runs on the CPU. The script's CPU
time is that of the loop's thread. It leaves out autograd's thread for the GPU and the library's.
"""

import itertools
import multiprocessing
import sys
import time
from collections.abc import Iterable, Iterator
from multiprocessing.pool import Pool
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline
import paceline.torch as pt

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
SIZES = [1_500_000] * 6 + [20_000] * 10 + [100] * 10


class Case(NamedTuple):
    batch: int = 16384
    width: int = 64
    rounds: int = 0  # Of a block with much compute and few weights, as in a sequence model.
    workers: int = 1
    mode: str = "auto"
    shards: int = 4
    replicas: int = 3
    durability: str = "disk"
    warm: int = 8  # Steps that are not timed. Rows come early only from the 32nd clock on.
    steps: int = 24


class Model(nn.Module):
    def __init__(self, case: Case, tables_on: str) -> None:
        super().__init__()
        torch.manual_seed(0)
        inputs, self.rounds = len(SIZES) * case.width, case.rounds
        self.tables = nn.ModuleList(
            nn.Embedding(size, case.width, sparse=True, device=tables_on) for size in SIZES
        )
        for table in self.tables.parameters():
            nn.init.normal_(table, std=0.01)
        self.crosses = nn.ModuleList(
            nn.Sequential(nn.Linear(inputs, 256, bias=False), nn.Linear(256, inputs))
            for _ in range(3)
        )
        self.top = nn.Sequential(
            nn.Linear(inputs, 1024), nn.ReLU(), nn.Linear(1024, 256), nn.ReLU(), nn.Linear(256, 1)
        )
        if self.rounds:
            self.block = nn.Sequential(
                nn.LayerNorm(case.width),
                nn.Linear(case.width, 1024),
                nn.GELU(),
                nn.Linear(1024, case.width),
            )

    def forward(self, ids: Tensor) -> Tensor:
        tokens = torch.stack([table(ids[:, at]) for at, table in enumerate(self.tables)], 1)
        for _ in range(self.rounds):
            tokens = tokens + self.block(tokens) / (100 * self.rounds)
        crossed = first = tokens.flatten(1)
        for cross in self.crosses:
            crossed = first * cross(crossed) + crossed
        return self.top(crossed).squeeze(1)


def draw(items: Any) -> tuple[Tensor, Tensor]:
    random = torch.Generator(DEVICE).manual_seed(int(items[0]))
    draws = torch.rand(len(items), len(SIZES), generator=random, device=DEVICE)
    ids = (torch.tensor(SIZES, device=DEVICE) ** draws).long() - 1
    return ids, (ids[:, 0] % 2 ^ ids[:, 20] % 2).float()


def timed(model: Model, optimizer: Any, batches: Iterable[Any], warm: int) -> list[float]:
    """A step's seconds: in all, of the script's CPU and of the process's. Then the last loss."""
    marks = []
    for ids, clicks in batches:
        optimizer.zero_grad()
        loss = log_loss(model(ids), clicks)
        loss.backward()
        optimizer.step()
        marks.append([time.perf_counter(), time.thread_time(), time.process_time()])
    return [*np.diff(marks[warm:], axis=0).mean(0), loss.item()]


def work(case: Case, job: str | None, rank: int) -> list[float]:
    torch.set_num_threads(1)
    torch.backends.cuda.matmul.allow_tf32 = True
    torch.sparse.check_sparse_tensor_invariants.disable()
    examples = case.workers * (case.warm + case.steps) * case.batch
    model = Model(case, "meta" if job else DEVICE)
    model = (pt.convert(model, init=paceline.Normal(0.01)) if job else model).to(DEVICE)
    inner = torch.optim.Adagrad(model.parameters(), 0.01, initial_accumulator_value=1e-6)
    if job is None:
        return timed(
            model, inner, map(draw, np.arange(examples).reshape(-1, case.batch)), case.warm
        )
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(inner, model, worker, rank=rank)
        whole = paceline.Pass("clicks", examples, case.batch, fingerprint="drawn")
        return timed(model, optimizer, optimizer.steps(whole, load=draw), case.warm)


def cases_in(grid: str) -> Iterator[Case]:
    lists = dict(it.split("=") for it in grid.split(":") if it)
    for texts in itertools.product(*(it.split(",") for it in lists.values())):
        pairs = zip(lists, texts, strict=True)
        yield Case(**{name: Case.__annotations__[name](text) for name, text in pairs})


def measure(pool: Pool, case: Case) -> None:
    plain, *_ = pool.apply(work, (Case(case.batch, case.width, case.rounds), None, 0))
    options = {name: getattr(case, name) for name in ("replicas", "durability", "mode")}
    with paceline.local_cluster(case.shards, min_workers=case.workers, **options) as job:
        ranks = [(case, job, rank) for rank in range(case.workers)]
        wall, script, process, loss = np.mean(pool.starmap(work, ranks, chunksize=1), 0)
    print(
        f"{case}\n  {plain * case.workers / wall:.0%} of plain PyTorch's pace, whose step takes "
        f"{1000 * plain:.1f} ms. A worker's takes {1000 * wall:.1f}, with {1000 * script:.1f} of "
        f"the script's CPU and {1000 * (process - script):.1f} of other threads. Loss {loss:.4f}",
        flush=True,
    )


def main() -> None:
    cases = [case for grid in sys.argv[1:] or [""] for case in cases_in(grid)]
    with multiprocessing.get_context("spawn").Pool(max(it.workers for it in cases)) as pool:
        for case in cases:
            measure(pool, case)


if __name__ == "__main__":
    main()
