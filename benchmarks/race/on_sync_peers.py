"""The synchronous peers, on gloo: TorchRec, and DDP with sparse embeddings.

Their clock stands still while they score the held-out examples.
"""

import threading
import time
from collections.abc import Callable

import torch
import torch.distributed as dist
from hosts import Site, await_result, conclude, go, record
from laggards import slow_down
from logs import HELD_OUT, Layout, held_out, open_log
from models import make_tower
from race import ROW_RANGE, Race
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.nn.parallel import DistributedDataParallel
from tuning import RunningClip, step_with_raw_share


class JoinedTable(nn.Module):
    def __init__(self, race: Race) -> None:
        super().__init__()
        self.layout = Layout(race.model)
        self.table = nn.Embedding(self.layout.rows, race.width, sparse=True)
        nn.init.uniform_(self.table.weight, -ROW_RANGE, ROW_RANGE)

    def forward(self, ids: Tensor) -> Tensor:
        distinct, places = (ids + self.layout.offsets).unique(return_inverse=True)
        return nn.functional.embedding(places, self.table(distinct))


def ddp_rows(race: Race) -> tuple[Callable[[Tensor], Tensor], torch.optim.Optimizer]:
    rows = DistributedDataParallel(JoinedTable(race), init_sync=False)
    adagrad = torch.optim.Adagrad(
        rows.parameters(), race.row_rate, initial_accumulator_value=race.clock_accumulator
    )
    return rows, adagrad


def torchrec_rows(race: Race) -> tuple[Callable[[Tensor], Tensor], torch.optim.Optimizer]:
    import torchrec
    from torch.distributed.optim import _apply_optimizer_in_backward
    from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
    from torchrec.distributed.planner import (
        EmbeddingShardingPlanner,
        ParameterConstraints,
        Topology,
    )

    layout, cpu = Layout(race.model), torch.device("cpu")
    tables = [
        torchrec.EmbeddingBagConfig(
            size,
            race.width,
            name,
            feature_names=[f"{name}_{slot}" for slot in range(slots)],
            weight_init_min=-ROW_RANGE,
            weight_init_max=ROW_RANGE,
        )
        for name, size, slots in zip(layout.names, layout.sizes, layout.slots, strict=True)
    ]
    features = [feature for table in tables for feature in table.feature_names]
    bags = torchrec.EmbeddingBagCollection(tables, device=torch.device("meta"))
    _apply_optimizer_in_backward(
        torch.optim.Adagrad, bags.parameters(), {"lr": race.row_rate, "eps": 1e-10}
    )
    whole = {name: ParameterConstraints(sharding_types=["table_wise"]) for name in layout.names}
    planner = EmbeddingShardingPlanner(Topology(race.workers, "cpu"), race.batch, constraints=whole)
    plan = planner.collective_plan(bags, [EmbeddingBagCollectionSharder()], dist.group.WORLD)
    sharded = torchrec.distributed.DistributedModelParallel(bags, device=cpu, plan=plan)
    for state in sharded.fused_optimizer.state.values():
        for accumulators in state.values():
            for shard in accumulators.local_shards():
                shard.tensor.fill_(race.clock_accumulator)

    def rows(ids: Tensor) -> Tensor:
        lengths = torch.ones(ids.numel(), dtype=torch.int32)
        jagged = torchrec.KeyedJaggedTensor(features, ids.T.flatten(), lengths=lengths)
        return sharded(jagged).values().view(*ids.shape, race.width)

    return rows, sharded.fused_optimizer


def train(rank: int, site: Site, race: Race) -> None:
    store, log = site.store(), open_log(race, site.scratch)
    dist.init_process_group(
        "gloo", store=dist.PrefixStore("gloo", store), rank=rank, world_size=race.workers
    )
    tower = DistributedDataParallel(make_tower(race), gradient_as_bucket_view=True)
    rows, row_optimizer = {"ddp": ddp_rows, "torchrec": torchrec_rows}[race.system](race)
    optimizer, clip = race.tower_optimizer(tower.parameters(), fused=True), RunningClip(race)
    share = HELD_OUT // race.workers
    mine = [it[rank * share : (rank + 1) * share] for it in held_out(site.scratch)]

    @torch.no_grad()
    def score() -> float:
        loss = log_loss(tower(mine[0], rows(mine[1])), mine[2])
        dist.all_reduce(loss)
        return loss.item() / race.workers

    score()
    if rank == 0:
        go(store)
    slow_down(tower.module, race, rank)
    clocks, seconds = race.examples // race.clock_examples, 0.0
    start, due = time.monotonic(), 0.0
    for clock in range(clocks):
        first = (clock * race.workers + rank) * race.batch
        counts, ids, clicks = log.between(first, first + race.batch)
        for each, rate in (optimizer, race.rate), (row_optimizer, race.row_rate):
            for group in each.param_groups:
                group["lr"] = rate * race.factor_at_clock(clock)
            each.zero_grad()  # TorchRec takes up its new rate here, and steps inside backward().
        log_loss(tower(counts, rows(ids)), clicks).backward()
        gradients = [it.grad for it in tower.parameters()]
        torch._foreach_mul_(gradients, clip.scale(nn.utils.get_total_norm(gradients)))
        step_with_raw_share(optimizer, race)
        row_optimizer.step()
        if clock >= due or clock == clocks - 1:
            dist.barrier()
            seconds += time.monotonic() - start
            point, trained = (seconds, score()), (clock + 1) * race.clock_examples
            if rank == 0:
                record(
                    store, "progress", {"seconds": seconds, "trained": trained, "curve": [point]}
                )
                if trained == race.examples or seconds > race.limit:
                    conclude(store, "" if trained == race.examples else "it reached its time limit")
            start, due = time.monotonic(), clock + max(4, 0.07 * clock)
    threading.Event().wait()  # Its host ends it.


def run(site: Site, race: Race) -> None:
    with site.running(train, site.mine(site.trainers, race.workers), race):
        await_result(site, race)
