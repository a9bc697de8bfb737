"""CPU time of a request to a served model of 26 tables: python serving_pace.py [ROWS]

It compares `load`, `follow`, and the loaded model in onnxruntime, each on one thread.
"""

import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial

import onnxruntime
import torch
from torch import Tensor, nn

import paceline
import paceline.torch as pt

NAMES, DIM, BAG = [f"c{number}" for number in range(26)], 16, 4
KINDS = ("collection", "bags", "embeddings")


class Model(nn.Module):
    def __init__(self, kind: str, rows: int) -> None:
        super().__init__()
        self.kind, dims = kind, dict.fromkeys(NAMES, DIM)
        self.tables: nn.Module
        if kind == "embeddings":
            tables = nn.ModuleList(nn.Embedding(2 * rows, DIM, device="meta") for _ in NAMES)
            self.tables = pt.convert(tables, init=paceline.Normal(1))
        else:
            self.tables = (pt.EmbeddingBagCollection if kind == "bags" else pt.EmbeddingCollection)(
                dims
            )
        self.top = nn.Sequential(nn.Linear(len(NAMES) * DIM, 64), nn.ReLU(), nn.Linear(64, 1))

    def forward(self, ids: Tensor) -> Tensor:
        columns = ids.unbind(1)
        if self.kind == "embeddings":
            rows = [table(it) for table, it in zip(self.tables.children(), columns, strict=True)]
        elif self.kind == "bags":
            offsets = torch.arange(0, ids.shape[0], BAG)
            bags = {name: (it, offsets) for name, it in zip(NAMES, columns, strict=True)}
            rows = list(self.tables(bags).values())
        else:
            rows = list(self.tables(dict(zip(NAMES, columns, strict=True))).values())
        return self.top(torch.cat(rows, 1))


def milliseconds(call: Callable[[], object]) -> float:
    times = []
    for _ in range(40):
        began = time.thread_time()
        call()
        times.append(time.thread_time() - began)
    return 1000 * statistics.median(times)


def measure(kind: str, rows: int, job: str, folder: str) -> None:
    trained, loaded, followed = (Model(kind, rows) for _ in range(3))
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(trained.parameters(), 0.01), trained, worker)
        for ids in optimizer.steps(
            torch.arange(rows)[:, None].expand(-1, len(NAMES)).split(10_000)
        ):
            trained(ids).mean().backward()
            optimizer.step()
    paceline.export(f"{folder}/weights", job)
    pt.load(loaded.eval(), f"{folder}/weights")
    began, example = time.process_time(), (torch.zeros(5 * BAG, len(NAMES), dtype=torch.int64),)
    shapes = [{0: torch.export.Dim.DYNAMIC}]
    torch.onnx.export(loaded, example, f"{folder}/onnx", dynamic_shapes=shapes, verbose=False)
    print(f"{kind}: the export took {time.process_time() - began:.1f} s")
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(f"{folder}/onnx", options)
    with pt.follow(followed.eval(), job), torch.no_grad():
        for examples, unseen in (1, 0.05), (100, 0.05), (1000, 0.05), (1000, 1.0):
            shape = examples * (BAG if kind == "bags" else 1), len(NAMES)
            ids = torch.randint(rows, shape) + rows * (torch.rand(shape) < unseen)
            in_onnx = partial(session.run, None, {"ids": ids.numpy()})
            torch.testing.assert_close(torch.tensor(in_onnx()[0]), loaded(ids), atol=1e-4, rtol=0)
            calls = {
                "load": partial(loaded, ids),
                "follow": partial(followed, ids),
                "onnx": in_onnx,
            }
            times = ", ".join(f"{name} {milliseconds(it):.2f}" for name, it in calls.items())
            print(f"  {examples:4} examples, {unseen:4.0%} unseen: {times} ms")


def main(rows: int) -> None:
    torch.manual_seed(0)
    torch.set_num_threads(1)
    for kind in KINDS:
        with (
            paceline.local_cluster(shards=1, replicas=1, silent_timeout=60) as job,
            tempfile.TemporaryDirectory() as folder,
        ):
            measure(kind, rows, job, folder)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 10_000)
