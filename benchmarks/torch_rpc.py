"""Runs the loads of `paceline bench dense|sparse|small` on a PyTorch RPC parameter server.

The servers keep one copy in memory, index their rows directly and keep no clocks. Keys are split
and sorted before the timing starts. RPC has no authentication, so give it a network of its own:

    unshare -rn sh -c 'ip link set lo up; python benchmarks/torch_rpc.py dense --servers 4'
"""

import argparse
import itertools
import json
import os
import statistics
import threading
import time
import tomllib
from collections import deque
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
import torch.multiprocessing as mp
from torch.distributed import rpc

SCENARIOS = Path(__file__).parents[1] / "testing/bench/scenarios"
SCRAMBLE = 2654435761  # A prime, so multiplying by it permutes the rows.


@dataclass
class Table:
    """A sparse table, or with no keys a dense one, which is a single row."""

    rows: int = 1
    dim: int = 0
    keys: int = 0
    skew: float = 0

    def shape_on(self, servers):
        return (-(-self.rows // servers), self.dim) if self.keys else (1, self.dim // servers)

    def draw(self, random):
        power = 1 - self.skew
        uniform = random.random(20 * self.keys)
        ranks = (1 + uniform * ((self.rows + 1) ** power - 1)) ** (1 / power)
        distinct, first = np.unique(ranks.astype(np.int64), return_index=True)
        return np.sort(distinct[np.argsort(first)[: self.keys]] * SCRAMBLE % self.rows)


weights = []  # On a server: its part of each table.
adding = threading.Lock()


def pull(table, rows):
    return weights[table] if rows is None else weights[table].index_select(0, rows)


def push(table, rows, gradient):
    with adding:
        if rows is None:
            weights[table].add_(gradient)
        else:
            weights[table].index_add_(0, rows, gradient)


def total():
    return sum(float(part.numpy().sum(dtype=np.float64)) for part in weights)


def make_batch(tables, servers, random):
    """Gives (server, table, rows, gradient) for each message of a step."""
    batch = []
    for index, table in enumerate(tables):
        height, width = table.shape_on(servers)
        keys = table.draw(random) if table.keys else None
        for server in random.permutation(servers).tolist():
            rows = None if keys is None else torch.tensor(keys[keys // height == server] % height)
            batch.append((server, index, rows, torch.ones(1 if rows is None else len(rows), width)))
    return batch


def work(batches, ahead, begin, end):
    """Gives the durations of the steps acknowledged in the timed span, and the sum pushed."""
    durations, pushed, unacknowledged = [], 0, deque()

    def settle(keep):
        while len(unacknowledged) > keep:
            started, pushes = unacknowledged.popleft()
            torch.futures.wait_all(pushes)
            if begin <= (now := time.monotonic()) < end:
                durations.append(now - started)

    for batch in itertools.cycle(batches):
        if (start := time.monotonic()) >= end:
            break
        torch.futures.wait_all([rpc.rpc_async(to, pull, args[:2]) for to, args in batch])
        unacknowledged.append((start, [rpc.rpc_async(to, push, args) for to, args in batch]))
        pushed += sum(args[2].numel() for _, args in batch)
        settle(ahead)
    settle(0)
    return durations, pushed


def run_node(rank, options, scenario, tables, barrier, results):
    torch.set_num_threads(1)
    is_server = rank < options.servers
    if is_server:
        weights.extend(torch.zeros(table.shape_on(options.servers)) for table in tables)
    random = np.random.default_rng(rank)
    batches = [
        [(message[0], message[1:]) for message in make_batch(tables, options.servers, random)]
        for _ in range(0 if is_server else scenario.get("key_sets", 4))
    ]
    # Left to itself it would pass tensors through shared memory.
    over_tcp = rpc.TensorPipeRpcBackendOptions(
        num_worker_threads=4,
        init_method="tcp://127.0.0.1:29500",
        _transports=["uv"],
        _channels=[options.channel],
    )
    rpc.init_rpc(f"n{rank}", rank=rank, world_size=barrier.parties, rpc_backend_options=over_tcp)
    barrier.wait()
    begin = time.monotonic() + options.warmup
    cpu = []
    for delay in (options.warmup, options.warmup + options.seconds):
        (timer := threading.Timer(delay, lambda: cpu.append(time.process_time()))).start()
    end = begin + options.seconds
    durations, pushed = ([], 0) if is_server else work(batches, options.ahead, begin, end)
    timer.join()
    barrier.wait()
    results.put((durations, pushed - total(), cpu[1] - cpu[0]))
    rpc.shutdown()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("load", choices=["dense", "sparse", "small"])
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--warmup", type=float, default=3)
    parser.add_argument("--ahead", type=int, default=0, help="steps that may be unacknowledged")
    parser.add_argument("--channel", choices=["basic", "mpt_uv"], default="basic")
    options = parser.parse_args()
    scenario = tomllib.loads((SCENARIOS / f"{options.load}.toml").read_text())
    tables = [
        Table(t["rows"], t["dim"], t["keys"], t["skew"]) if "dim" in t else Table(dim=t["size"])
        for t in scenario["table"]
    ]
    os.environ.update(TP_SOCKET_IFNAME="lo", GLOO_SOCKET_IFNAME="lo")

    context = mp.get_context("fork")
    nodes = options.servers + scenario["workers"]
    results = context.Queue()
    arguments = (options, scenario, tables, context.Barrier(nodes), results)
    running = mp.start_processes(run_node, arguments, nodes, join=False, start_method="fork")
    durations, missing, cpu = zip(
        *(results.get(timeout=options.seconds + 120) for _ in range(nodes)), strict=True
    )
    while not running.join():
        pass
    if sum(missing) != 0:
        raise SystemExit(f"the servers' sums are off by {sum(missing)}")
    steps = [seconds for worker in durations for seconds in worker]
    step_bytes = sum(t.keys * 8 + max(t.keys, 1) * t.dim * 4 for t in tables)
    report = {
        "steps_per_second": len(steps) / options.seconds,
        "cpu_seconds_per_gb": sum(cpu) / (len(steps) * step_bytes / 1e9),
        "step_ms_p50": statistics.median(steps) * 1e3,
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
