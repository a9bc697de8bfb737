"""Python workers whose steps hold many narrow rows, as those of MLPerf's DCN-v2 do.

    python benchmarks/many_ids.py [--workers 16] [--api numpy] [--exact]
    python benchmarks/many_ids.py --workers 8 --examples 1024 --tower 2500000 --compute 0.05

An example has 214 ids in 26 tables, and a step about 390,000 distinct rows and a tower of 14.5 MB.
The second line makes steps of 15 MB. A sleep stands for the tower's compute, and goodput is the
share of the time that it gets. With `torch` the model gets bags, and with `numpy` the loader has
made the ids distinct. A run stands for a job that is past its first clocks, so rows come early.
"""

import itertools
import multiprocessing
import time
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

import paceline

DIM, SKEW, KEY_SETS, WARM_UP = 16, 1.05, 5, 8
# fmt: off
ROWS = [
    6_600_000, 39_060, 17_295, 7_424, 20_265, 3, 7_122, 1_543, 63, 6_600_000, 3_067_956, 405_282,
    10, 2_209, 11_938, 155, 4, 976, 14, 6_600_000, 6_600_000, 6_600_000, 590_152, 12_973, 108, 36,
]
BAGS = [3, 2, 1, 2, 6, 1, 1, 1, 1, 7, 3, 8, 1, 6, 9, 5, 1, 1, 1, 12, 100, 27, 10, 3, 1, 1]
# fmt: on
NAMES = [f"ids{table}" for table in range(len(ROWS))]
Batch = dict[str, NDArray[np.int64]]


def draw(random: np.random.Generator, examples: int) -> Batch:
    batch = {}
    for name, rows, bag in zip(NAMES, ROWS, BAGS, strict=True):
        tail = random.random((examples, bag)) * (1 - (rows + 1) ** (1 - SKEW))
        batch[name] = ((1 - tail) ** (1 / (1 - SKEW))).astype(np.int64) - 1
    return batch


def numpy_steps(
    worker: paceline.Worker, batches: list[Batch], options: Namespace
) -> Iterator[None]:
    rule = paceline.Adagrad(0.01)
    worker.dense("tower", options.tower, optimizer=rule)
    for name in NAMES:
        worker.sparse(name, DIM, optimizer=rule)
    distinct = [{name: np.unique(ids) for name, ids in batch.items()} for batch in batches]
    tower = np.ones(options.tower, np.float32)
    rows = np.ones((options.examples * max(BAGS), DIM), np.float32)
    for step, keys in worker.steps(
        itertools.cycle(distinct), prefetch=None if options.exact else dict
    ):
        step.read({"tower": None, **keys}, preview=not options.exact)
        time.sleep(options.compute)
        gradients = {name: (it, rows[: len(it)]) for name, it in keys.items()}
        step.push({"tower": tower, **gradients}, examples=options.examples)
        yield


def torch_steps(
    worker: paceline.Worker, batches: list[Batch], options: Namespace
) -> Iterator[None]:
    import torch

    import paceline.torch as pt

    torch.set_num_threads(1)
    model = pt.EmbeddingBagCollection(dict.fromkeys(NAMES, DIM), mode="sum")
    tower = model.tower = torch.nn.Parameter(torch.zeros(options.tower))
    optimizer = pt.Optimizer(
        torch.optim.Adagrad(model.parameters()), model, worker, preview=not options.exact
    )
    bags = [{name: torch.from_numpy(ids) for name, ids in batch.items()} for batch in batches]
    source = (bags[at % KEY_SETS] for at in itertools.count())
    for batch in optimizer.steps(source, prefetch=not options.exact, resumes_itself=True):
        loss = torch.cat(list(model(batch).values()), 1).sum() + tower.sum()
        time.sleep(options.compute)
        optimizer.backward(loss, options.examples)
        optimizer.step()
        yield


def work(job: str, rank: int, options: Namespace) -> list[float]:
    """A step's seconds: in all, of the script's CPU, and of the process's."""
    random = np.random.default_rng(rank)
    batches, marks = [draw(random, options.examples) for _ in range(KEY_SETS)], []
    with paceline.connect(job) as worker:
        steps = (torch_steps if options.api == "torch" else numpy_steps)(worker, batches, options)
        for _ in itertools.islice(steps, WARM_UP + options.steps):
            marks.append([time.perf_counter(), time.thread_time(), time.process_time()])
    return [
        (end - start) / options.steps
        for start, end in zip(marks[WARM_UP - 1], marks[-1], strict=True)
    ]


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--shards", type=int)
    parser.add_argument("--durability", choices=["disk", "memory"])
    parser.add_argument("--api", choices=["numpy", "torch"], default="torch")
    parser.add_argument("--exact", action="store_true", help="no previews and no early rows")
    parser.add_argument("--examples", type=int, default=7000, help="in a step")
    parser.add_argument("--tower", type=int, default=3_625_000, help="its weights")
    parser.add_argument("--compute", type=float, default=0.333, help="seconds a step")
    parser.add_argument("--steps", type=int, default=16)
    options = parser.parse_args()
    count = options.workers
    with (
        paceline.local_cluster(
            options.shards, durability=options.durability, min_workers=count
        ) as job,
        multiprocessing.get_context("spawn").Pool(count) as pool,
    ):
        seconds = pool.starmap(work, [(job, rank, options) for rank in range(count)], chunksize=1)
    wall, script, process = 1000 * np.mean(seconds, 0)
    print(
        f"goodput {1000 * options.compute / wall:.0%}: a step takes {wall:.0f} ms, with "
        f"{script:.0f} of the script's CPU and {process - script:.0f} of the library's threads"
    )


if __name__ == "__main__":
    main()
