"""The gate for defaults: between hosts, they must train each model as well as exact=True does."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from awkward_models import TASKS
from clusters import as_over_links

import paceline
import paceline.torch as pt

BATCH, STEPS, NOISE = 256, 200, 0.1


def build(make):
    random = torch.Generator().manual_seed(0)
    return make(lambda *shape: torch.randn(shape, generator=random))


@torch.no_grad()
def loss_of(task):
    """As on new labels, whose noise no model can learn."""
    return (
        task.model(torch.arange(len(task.truth))) - task.truth
    ).square().mean().item() + NOISE**2


def train(make, **options):
    def run(task, rank):
        random = torch.Generator().manual_seed(2 + rank)
        with paceline.connect(far, name=f"rank{rank}") as worker:
            own = options | task.options
            optimizer = pt.Optimizer(
                task.optimizer(task.model), task.model, worker, rank=rank, workers=2, **own
            )
            day = paceline.Pass("day", len(data), BATCH, fingerprint="day")
            started.wait(60)
            for ids in optimizer.steps(day, load=lambda items: data[items], timeout=60):
                truth = task.truth[ids]
                labels = truth + NOISE * torch.randn(truth.shape, generator=random)
                optimizer.backward((task.model(ids) - labels).square().mean(), len(ids))
                optimizer.step()
            return loss_of(task)

    tasks, started = [build(make), build(make)], threading.Barrier(2)
    random = torch.Generator().manual_seed(1)
    data = torch.randint(len(tasks[0].truth), (2 * STEPS * BATCH,), generator=random)
    for task in tasks:
        pt.convert(task.model, **task.convert)
    with paceline.local_cluster(replicas=1, min_workers=2, silent_timeout=60) as job:
        far = as_over_links(job)
        with ThreadPoolExecutor(2) as pool:
            return max(pool.map(run, tasks, range(2)))


@pytest.mark.parametrize("make", TASKS)
def test_defaults_end_where_exact_training_does(make):
    first, exact, default = loss_of(build(make)), train(make, exact=True), train(make)
    print(f"from {first:.4f} to {exact:.4f} if exact, and to {default:.4f} by default")
    assert exact < first / 2
    assert default < 2 * exact
