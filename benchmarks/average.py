"""What a moving average costs a step, on a large table. See docs/tables.md."""

import argparse
import statistics
import time
from collections.abc import Callable, Generator
from contextlib import ExitStack, closing

import torch
from torch import nn
from torch.optim.swa_utils import get_ema_multi_avg_fn

import paceline
import paceline.torch as pt

DECAY, WAYS = 0.99, ("none", "on the servers", "by hand")


def steps(job: str, way: str, options: argparse.Namespace) -> Generator[None, None, None]:
    model = pt.convert(
        nn.Sequential(nn.Embedding(options.rows, options.dim), nn.Linear(options.dim, 1))
    )
    update: Callable[..., None] = get_ema_multi_avg_fn(DECAY)
    with paceline.connect(job) as worker:
        inner = torch.optim.Adagrad(model.parameters(), 0.1)
        optimizer = pt.Optimizer(inner, model, worker, average=DECAY if way == WAYS[1] else None)
        by_hand = [it.clone() for it in model.state_dict().values()] if way == WAYS[2] else []
        for _ in optimizer.steps(range(1 << 30)):
            optimizer.zero_grad()
            model(torch.randint(options.rows, (options.ids,))).square().mean().backward()
            optimizer.step()
            if by_hand:
                update(by_hand, list(model.state_dict().values()), None)
            assert optimizer.ticket is not None
            optimizer.ticket.wait()
            yield


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--dim", type=int, default=16)
    parser.add_argument("--ids", type=int, default=25_000, help="uniform ids in a step")
    parser.add_argument("--turns", type=int, default=10)
    options = parser.parse_args()
    torch.set_num_threads(1)
    seconds: dict[str, list[float]] = {way: [] for way in WAYS}
    with ExitStack() as stack:
        loops = {}
        for way in WAYS:
            job = stack.enter_context(paceline.local_cluster(mode="lockstep", durability="memory"))
            loops[way] = stack.enter_context(closing(steps(job, way, options)))
            next(loops[way])
        for _ in range(options.turns):
            for way, loop in loops.items():
                for _ in range(1 if way == WAYS[2] else 20):
                    start = time.perf_counter()
                    next(loop)
                    seconds[way].append(time.perf_counter() - start)
    for way, times in seconds.items():
        print(f"{way}: {1000 * statistics.median(times):.1f} ms a step")


if __name__ == "__main__":
    main()
