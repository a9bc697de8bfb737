"""What one race is, and what its processes share."""

import json
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.multiprocessing
from torch.distributed import PrefixStore, Store, TCPStore

import paceline.torch as pt

ROW_RANGE = 0.01  # Rows start uniform within this of zero.
SHAMPOO_BLOCK = 128
PACELINE_SYSTEMS = "paceline", "lockstep", "async", "tour"
_BETA2 = 0.99
SETTINGS = tomllib.loads(Path(__file__).with_name("settings.toml").read_text())

processes = torch.multiprocessing.get_context("forkserver")


@dataclass(frozen=True)
class Race:
    system: str
    model: str
    optimizer: str  # The tower's. Rows are always under Adagrad.
    seed: int
    rate: float
    row_rate: float
    accumulator: float = 0.2  # The rows' first, for the gradient of the summed loss.
    warm_up: float = 0.05  # The share of the pass over which every rate rises.
    beta1: float = 0.9
    raw: float = 0.0  # The share of the newest gradient in the momentum's direction.
    clip: int = 1  # At twice the running norm.
    sums: int = 24  # Pushes that an asynchronous server adds up for one step of the tower.
    ahead: float = 1.0  # Moves by which its workers read the tower ahead.
    workers: int = 24
    batch: int = 1024
    examples: int = 400 * 24 * 1024
    width: int = 16
    laggards: float = 0.05
    shards: int = 0  # Or the system's default.
    bf16: int = 0  # 1 for Paceline's 16-bit mode.
    preview: int = 1  # 0 keeps Paceline off its fast lane.
    set: str = ""  # One of Paceline's settings, as NAME=VALUE.

    def __post_init__(self) -> None:
        if self.examples % self.clock_examples:
            raise ValueError("examples must be a multiple of workers times batch")

    @property
    def clock_examples(self) -> int:
        return self.workers * self.batch

    @property
    def clock_accumulator(self) -> float:
        """For the gradient of a clock's mean loss."""
        return self.accumulator / self.clock_examples**2

    def factor_at_clock(self, clock: int) -> float:
        return self.rate_factor((clock + 1) * self.clock_examples)

    def rate_factor(self, examples: float) -> float:
        """For the update that brings the examples trained to this many."""
        return min(1.0, examples / (self.warm_up * self.examples))

    def tower_optimizer(self, parameters: Iterable[torch.Tensor], **options: Any) -> Any:
        betas = self.beta1, _BETA2
        if self.optimizer == "adagrad":
            return torch.optim.Adagrad(parameters, self.rate, **options)
        if self.optimizer == "shampoo":
            return pt.Shampoo(parameters, self.rate, betas, SHAMPOO_BLOCK, raw=self.raw)
        if self.optimizer == "nadam":
            return torch.optim.NAdam(parameters, self.rate, betas)
        if self.raw and self.system in PACELINE_SYSTEMS:  # Blocks of one make it Adam, with `raw`.
            return pt.Shampoo(parameters, self.rate, betas, 1, raw=self.raw)
        return torch.optim.Adam(parameters, self.rate, betas, **options)


@dataclass(frozen=True)
class Site:
    """Where a race runs. Every host runs the same races, and the first server keeps the time."""

    servers: list[str]
    trainers: list[str]
    me: str
    port: int  # The store's. Each race has a later one of its own.
    scratch: Path
    number: int = 0  # Of the race.

    @property
    def keeps_time(self) -> bool:
        return self.me == self.servers[0]

    @property
    def rendezvous(self) -> str:
        return f"tcp://{self.servers[0]}:{self.port + 1 + self.number}"

    def store(self, *, serve: bool = False) -> Store:
        patience = timedelta(minutes=15)
        store = TCPStore(self.servers[0], self.port, None, serve, patience, wait_for_workers=False)
        return PrefixStore(str(self.number), store)

    def mine(self, hosts: list[str], count: int) -> list[int]:
        return [rank for rank in range(count) if hosts[rank * len(hosts) // count] == self.me]

    @contextmanager
    def running(self, target: Callable[..., None], ranks: list[int], *args: Any) -> Iterator[None]:
        started = [
            processes.Process(target=_on_one_core, args=(target, rank, self, *args), daemon=True)
            for rank in ranks
        ]
        for process in started:
            process.start()
        try:
            yield
            for process in started:
                process.join()
                if process.exitcode != 0:
                    raise RuntimeError(f"{target.__name__} ended with {process.exitcode}")
        finally:
            for process in started:
                process.kill()


def _on_one_core(target: Callable[..., None], rank: int, site: Site, *args: Any) -> None:
    torch.set_num_threads(1)
    try:
        target(rank, site, *args)
    except Exception as error:
        site.store().set("failure", f"{target.__name__} {rank}: {error!r}")
        raise


def wait_for(store: Store, counter: str, count: int, until: float = float("inf")) -> bool:
    while store.add(counter, 0) < count:
        if store.check(["failure"]):
            raise RuntimeError(store.get("failure").decode())
        if time.monotonic() >= until:
            return False
        time.sleep(0.02)
    return True


def on_the_mark(store: Store) -> None:
    store.add("ready", 1)
    store.wait(["go"])


def next_probe(seconds: float) -> float:
    return seconds + max(0.4, 0.07 * seconds)


def publish(store: Store, seconds: float, curve: list[tuple[float, float]]) -> None:
    store.set("result", json.dumps({"seconds": seconds, "curve": curve}))
    store.add("published", 1)
