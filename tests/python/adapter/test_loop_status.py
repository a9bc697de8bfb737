"""What `status` shows of a PyTorch loop."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from state_support import until
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

LOSS, SECONDS_TO_LOAD = 0.75, 0.25


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_slow_loader_its_rank_and_the_loss_are_shown(up, is_shared):
    cluster = up(patient=True, shards=1, replicas=1, mode="lockstep", min_workers=2)
    cluster.run("set", "idle_timeout=60")
    is_under_way, done = threading.Event(), threading.Event()

    def work(rank):
        model, scaler = torch.nn.Linear(1, 1), torch.amp.GradScaler("cpu")
        shared = paceline.Pass("p", 10**6, 4, fingerprint="none") if is_shared else None
        loader = DataLoader(
            range(10**6),
            batch_sampler=shared,
            collate_fn=lambda _: [time.sleep(SECONDS_TO_LOAD * rank)],
        )
        with cluster.connect(f"w{rank}") as worker:
            sgd = torch.optim.SGD(model.parameters())
            optimizer = pt.Optimizer(sgd, model, worker, rank=rank, workers=2, scaler=scaler)
            for _ in optimizer.steps(loader, accumulate=2):
                loss = 0 * model(torch.ones(1)).sum() + LOSS
                optimizer.backward(scaler.scale(loss / 2), 4)
                scaler.step(optimizer)
                scaler.update()
                if optimizer.clock > 2:
                    is_under_way.set()
                if done.is_set():
                    worker.stop_job()

    report = {}

    def shows_a_wait_for_others():
        report.update(json.loads(cluster.run("status", "--json", "--interval", "2")))
        return report["step_seconds"]["others"] > 0

    with ThreadPoolExecutor(2) as pool:
        workers = pool.map(work, [0, 1])
        try:
            assert is_under_way.wait(120)
            # On a busy machine, a look may find no new step, or both workers' last ones slow.
            until(shows_a_wait_for_others)
            until(lambda: "w1 (rank 1, " in cluster.run("status"))
        finally:
            done.set()
            list(workers)
    fast, slow = sorted(report["workers"], key=lambda each: each["name"])
    assert (fast["rank"], slow["rank"]) == (0, 1)
    assert slow["input_seconds"] >= 2 * SECONDS_TO_LOAD * (slow["steps"] - 2) > 0
    assert report["loss"] == pytest.approx(LOSS)


def test_a_step_reports_the_mean_of_its_batches_metrics(job, worker):
    model = torch.nn.Linear(1, 1)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters()), model, worker)
    for batch in optimizer.steps(range(4), accumulate=2):
        loss = 0 * model(torch.ones(1)).sum() + batch
        optimizer.backward(loss / 2, 5)
        with pytest.raises(ValueError, match="'ctr' must be a number"):
            optimizer.step(metrics={"ctr": torch.ones(2)})
        optimizer.step(metrics={"ctr": loss} | ({"rare": 7} if batch == 0 else {}))
    expected = {"ctr": {"sum": 30, "examples": 20}, "rare": {"sum": 70, "examples": 10}}
    until(lambda: paceline.status(job)["workers"][0]["metrics"] == expected)


@pytest.mark.parametrize("bad", ["nan", "inf"])
def test_a_metric_that_is_not_finite_is_left_out_and_its_step_trains(job, worker, bad):
    model = torch.nn.Linear(1, 1)
    torch.nn.init.zeros_(model.bias)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    for cvr in optimizer.steps(torch.tensor([float(bad), 3.0])):
        optimizer.zero_grad()
        optimizer.backward(model(torch.zeros(1)).sum(), 5)
        optimizer.step(metrics={"ctr": 1, "cvr": cvr})
    assert model.bias.item() == -2
    expected = {"ctr": {"sum": 10, "examples": 10}, "cvr": {"sum": 15, "examples": 5}}
    until(lambda: paceline.status(job)["workers"][0]["metrics"] == expected)
