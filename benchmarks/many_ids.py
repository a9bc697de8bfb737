"""Python workers whose steps hold many narrow rows, as those of MLPerf's DCN-v2 do.

    python benchmarks/many_ids.py [--workers 16] [--shards 8] [--durability memory] [--api torch]

An example has 214 ids in 26 tables, and a step about 390,000 distinct rows and a tower of 14.5 MB.
A sleep stands for the tower's compute, and goodput is the share of the time that it gets. With
`numpy`, the loader has made the ids distinct. With `torch`, the model gets them as bags.
`--early` says what is prefetched. With `all` nobody waits for a fresh tower, which costs loss.
"""

import itertools
import multiprocessing
import time
from argparse import ArgumentParser, BooleanOptionalAction, Namespace
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

import paceline

EXAMPLES, DIM, TOWER, SKEW, KEY_SETS, WARM_UP = 7000, 16, 3_625_000, 1.05, 5, 8
# fmt: off
ROWS = [
    6_600_000, 39_060, 17_295, 7_424, 20_265, 3, 7_122, 1_543, 63, 6_600_000, 3_067_956, 405_282,
    10, 2_209, 11_938, 155, 4, 976, 14, 6_600_000, 6_600_000, 6_600_000, 590_152, 12_973, 108, 36,
]
BAGS = [3, 2, 1, 2, 6, 1, 1, 1, 1, 7, 3, 8, 1, 6, 9, 5, 1, 1, 1, 12, 100, 27, 10, 3, 1, 1]
# fmt: on
NAMES = [f"ids{table}" for table in range(len(ROWS))]
Batch = dict[str, NDArray[np.int64]]


def draw(random: np.random.Generator) -> Batch:
    batch = {}
    for name, rows, bag in zip(NAMES, ROWS, BAGS, strict=True):
        tail = random.random((EXAMPLES, bag)) * (1 - (rows + 1) ** (1 - SKEW))
        batch[name] = ((1 - tail) ** (1 / (1 - SKEW))).astype(np.int64) - 1
    return batch


def numpy_steps(
    worker: paceline.Worker, batches: list[Batch], options: Namespace
) -> Iterator[None]:
    rule = paceline.Adagrad(0.01)
    worker.dense("tower", TOWER, optimizer=rule)
    for name in NAMES:
        worker.sparse(name, DIM, optimizer=rule)
    distinct = [{name: np.unique(ids) for name, ids in batch.items()} for batch in batches]
    for keys in distinct if options.lend else ():
        keys |= {name: it[worker.order(name, it)] for name, it in keys.items()}
    tower, rows = np.ones(TOWER, np.float32), np.ones((EXAMPLES * max(BAGS), DIM), np.float32)
    early = {"none": None, "rows": lambda keys: keys, "all": lambda keys: {"tower": None, **keys}}
    for step, keys in worker.steps(itertools.cycle(distinct), prefetch=early[options.early]):
        step.read({"tower": None, **keys}, preview=options.preview)
        time.sleep(options.compute)
        gradients = {name: (it, rows[: len(it)]) for name, it in keys.items()}
        step.push({"tower": tower, **gradients}, copy=not options.lend)
        yield


def torch_steps(
    worker: paceline.Worker, batches: list[Batch], options: Namespace
) -> Iterator[None]:
    import torch

    import paceline.torch as pt

    torch.set_num_threads(1)
    model = pt.EmbeddingBagCollection(dict.fromkeys(NAMES, DIM), mode="sum")
    tower = model.tower = torch.nn.Parameter(torch.zeros(TOWER))
    optimizer = pt.Optimizer(
        torch.optim.Adagrad(model.parameters()), model, worker, preview=options.preview
    )
    bags = [{name: torch.from_numpy(ids) for name, ids in batch.items()} for batch in batches]
    for batch in optimizer.steps(itertools.cycle(bags), prefetch=options.early == "rows"):
        loss = torch.cat(list(model(batch).values()), 1).sum() + tower.sum()
        time.sleep(options.compute)
        torch.autograd.backward(loss)
        optimizer.step()
        yield


def work(job: str, rank: int, options: Namespace) -> list[float]:
    """A step's seconds: in all, of the script's CPU, and of the process's."""
    random = np.random.default_rng(rank)
    batches, marks = [draw(random) for _ in range(KEY_SETS)], []
    with paceline.connect(job, host_group=options.host_group) as worker:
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
    parser.add_argument("--api", choices=["numpy", "torch"], default="numpy")
    parser.add_argument("--host-group", default="")
    parser.add_argument("--preview", action=BooleanOptionalAction, default=True)
    parser.add_argument("--early", choices=["none", "rows", "all"], default="rows")
    parser.add_argument("--lend", action="store_true", help="numpy's reads and pushes copy nothing")
    parser.add_argument("--compute", type=float, default=0.333, help="seconds a step")
    parser.add_argument("--steps", type=int, default=16)
    options = parser.parse_args()
    if options.api == "torch" and options.early == "all":
        parser.error("the adapter never fetches the tower early")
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
