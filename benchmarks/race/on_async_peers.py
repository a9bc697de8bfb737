"""The asynchronous peers: a parameter server on PyTorch RPC, and Hogwild in shared memory.

Both keep one copy, join all tables into one, and hand the next batch to whoever is free.
Rows take each push at once. The tower steps on the sum of many, and is read a move ahead.
"""

import itertools
import os
from collections.abc import Callable, Iterator

import torch
from laggards import slow_down
from logs import Layout, Log
from models import make_tower
from race import ROW_RANGE, SHAMPOO_BLOCK, Race, Site, on_the_mark, processes, wait_for
from referee import referee
from torch import Tensor
from torch.distributed import rpc
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.nn.functional import embedding
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from tuning import RunningClip, step_with_raw_share

Push = tuple[Tensor, Tensor, Tensor]  # The tower's gradient, ids, and their rows' gradients.
# Pushes, then reads: the tower ahead along its last move if the flag is set, and the ids' rows.
Exchange = Callable[[Tensor, Push | None, bool], tuple[Tensor, Tensor]]

_SERVERS = 4


def deal_tower(race: Race, servers: int) -> list[list[torch.Size]]:
    """The shapes of each server's run of the weights. Shampoo needs its blocks whole."""
    parameters = list(make_tower(race).parameters())
    whole = parameters_to_vector(parameters)
    if race.optimizer != "shampoo":
        return [[part.shape] for part in whole.tensor_split(servers)]
    shapes, before = [[] for _ in range(servers)], 0
    for band in (band for it in parameters for band in it.split(SHAMPOO_BLOCK)):
        shapes[(before + band.numel() // 2) * servers // len(whole)].append(band.shape)
        before += band.numel()
    return shapes


def sizes_of(shares: list[list[torch.Size]]) -> list[int]:
    return [sum(shape.numel() for shape in shapes) for shapes in shares]


class Tower:
    """A server's part of the tower. Its state is in tensors, so that Hogwild can share it."""

    def __init__(self, race: Race, weights: Tensor, shapes: list[torch.Size]) -> None:
        self.race, self.weights, self.ahead = race, weights, weights.clone()
        self.sum, self.pushes = torch.zeros_like(weights), torch.zeros((), dtype=torch.int64)
        sizes = [shape.numel() for shape in shapes]
        self.parts, self.gradients = (
            [part.view(shape) for part, shape in zip(it.split(sizes), shapes, strict=True)]
            for it in (weights, self.sum)
        )
        self.optimizer = race.tower_optimizer(self.parts, fused=True)
        self.clip, self.lock = RunningClip(race), processes.Lock()

    def make_state(self) -> None:
        self._step(0)
        for state in self.optimizer.state.values():
            state["step"].zero_()

    def push(self, gradient: Tensor) -> float:
        """Returns how far the rates have warmed up."""
        race = self.race
        with self.lock:
            self.sum.add_(gradient)
            pushes = self.pushes.add_(1).item()
            factor = race.rate_factor(pushes * race.batch)
            if pushes % race.sums == 0:
                self._step(factor)
        return factor

    def _step(self, factor: float) -> None:
        race, before = self.race, self.weights.clone()
        self.sum.div_(race.sums)
        self.sum.mul_(self.clip.scale(self.sum.norm()))
        for part, gradient in zip(self.parts, self.gradients, strict=True):
            part.grad = gradient
        self.optimizer.param_groups[0]["lr"] = race.rate * factor
        step_with_raw_share(self.optimizer, race)
        torch.lerp(before, self.weights, 1 + race.ahead, out=self.ahead)
        self.sum.zero_()


class Shard:
    def __init__(self, race: Race, number: int = 0, of: int = 1) -> None:
        weights = parameters_to_vector(make_tower(race).parameters()).detach()
        shares, self.race = deal_tower(race, of), race
        self.tower = Tower(race, weights.split(sizes_of(shares))[number].clone(), shares[number])
        self.rows = torch.empty(Layout(race.model).rows // of + 1, race.width)
        self.rows.uniform_(-ROW_RANGE, ROW_RANGE)
        self.squares = torch.full_like(self.rows, race.accumulator / race.batch**2)

    def update_rows(self, rate: float, ids: Tensor, gradients: Tensor) -> None:
        squares = self.squares.index_select(0, ids).addcmul_(gradients, gradients)
        self.squares.index_copy_(0, ids, squares)
        self.rows.index_add_(0, ids, gradients.div_(squares.sqrt_().add_(1e-10)).mul_(-rate))

    def exchange(self, ids: Tensor, push: Push | None, ahead: bool) -> tuple[Tensor, Tensor]:
        if push is not None:
            self.update_rows(self.race.row_rate * self.tower.push(push[0]), *push[1:])
        weights = self.tower.ahead if ahead else self.tower.weights
        return weights.clone(), self.rows.index_select(0, ids)


def train(rank: int, site: Site, race: Race, exchange: Exchange, claims: Iterator[int]) -> None:
    store, log, tower = site.store(), Log(race, site.scratch), make_tower(race)
    on_the_mark(store)
    slow_down(tower, race, rank)
    push, trained = None, 0
    for number in itertools.takewhile(lambda it: it * race.batch < race.examples, claims):
        counts, ids, clicks = log.batch(number * race.batch, race.batch)
        distinct, places = (ids + log.layout.offsets).unique(return_inverse=True)
        weights, rows = exchange(distinct, push, True)
        vector_to_parameters(weights, tower.parameters())
        tower.zero_grad()
        log_loss(tower(counts, embedding(places, rows.requires_grad_())), clicks).backward()
        push = parameters_to_vector(it.grad for it in tower.parameters()), distinct, rows.grad
        trained += len(clicks)
    exchange(torch.zeros(1, dtype=torch.int64), push, False)
    store.add("trained", trained)
    store.add("finished", 1)


def train_in_memory(rank: int, site: Site, race: Race, shard: Shard) -> None:
    store = site.store()
    train(rank, site, race, shard.exchange, iter(lambda: store.add("claims", 1) - 1, None))


def run_hogwild(site: Site, race: Race) -> None:
    if len({*site.servers, *site.trainers}) > 1:
        raise ValueError("Hogwild needs one machine")
    if race.optimizer == "shampoo":
        raise ValueError("Hogwild cannot share Shampoo's state")
    shard = Shard(race)
    shard.tower.make_state()
    with site.running(train_in_memory, list(range(race.workers)), race, shard):
        referee(site, race, lambda ids: shard.exchange(ids, None, False))


_shard: Shard
_claims = itertools.count()


def _serve(ids: Tensor, push: Push | None, ahead: bool) -> tuple[Tensor, Tensor]:
    torch.set_num_threads(1)
    return _shard.exchange(ids, push, ahead)


def _claim() -> int:
    return next(_claims)


def claims_ahead() -> Iterator[int]:
    ahead = rpc.rpc_async("0", _claim)
    while True:
        number, ahead = ahead.wait(), rpc.rpc_async("0", _claim)
        yield number


def over_rpc(race: Race, servers: int) -> Exchange:
    """One call to each server a step, all at once."""
    sizes = sizes_of(deal_tower(race, servers))

    def owned(ids: Tensor) -> list[Tensor]:
        owners = ids % servers
        return list(owners.argsort(stable=True).split(owners.bincount(minlength=servers).tolist()))

    def exchange(ids: Tensor, push: Push | None, ahead: bool) -> tuple[Tensor, Tensor]:
        pushes: list[Push | None] = [None] * servers
        if push is not None:
            parts = zip(push[0].split(sizes), owned(push[1]), strict=True)
            pushes = [(part.clone(), push[1][its] // servers, push[2][its]) for part, its in parts]
        places = owned(ids)
        calls = [
            rpc.rpc_async(str(it), _serve, (ids[places[it]] // servers, pushes[it], ahead))
            for it in range(servers)
        ]
        towers, parts = zip(*torch.futures.wait_all(calls), strict=True)
        rows = torch.cat(parts)
        return torch.cat(towers), torch.empty_like(rows).index_copy_(0, torch.cat(places), rows)

    return exchange


def join_rpc(rank: int, site: Site, race: Race, servers: int) -> None:
    """The servers have the first ranks, then comes the referee, then the workers."""
    global _shard
    if rank < servers:
        _shard = Shard(race, rank, servers)
    # Left to choose, it takes clones of one virtual machine for a single host, and hangs.
    over_tcp = {"_transports": ["uv"], "_channels": ["basic"]} if len(site.servers) > 1 else {}
    options = rpc.TensorPipeRpcBackendOptions(
        num_worker_threads=4, rpc_timeout=900, init_method=site.rendezvous, **over_tcp
    )
    rpc.init_rpc(
        str(rank), rank=rank, world_size=servers + 1 + race.workers, rpc_backend_options=options
    )
    exchange = over_rpc(race, servers)
    if rank == servers:
        torch.set_num_threads(len(os.sched_getaffinity(0)))
        referee(site, race, lambda ids: exchange(ids, None, False))
    elif rank > servers:
        exchange(torch.arange(servers), None, False)  # Connects before the clock starts.
        train(rank - servers - 1, site, race, exchange, claims_ahead())
    store = site.store()
    store.wait(["result"])
    rpc.shutdown()
    store.add("shut down", 1)
    if rank == 0:  # It holds the rendezvous, which the others need to the last.
        wait_for(store, "shut down", servers + 1 + race.workers)


def run_rpc(site: Site, race: Race) -> None:
    servers = race.shards or max(_SERVERS, 2 * len(site.servers))
    ranks = site.mine(site.servers, servers) + ([servers] if site.keeps_time else [])
    ranks += [servers + 1 + rank for rank in site.mine(site.trainers, race.workers)]
    with site.running(join_rpc, ranks, race, servers):
        wait_for(site.store(), "published", 1)
