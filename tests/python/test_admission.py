"""Admission by `min_count`, through a cluster."""

import numpy as np
import pytest
import torch
from torch_support import sgd, train

import paceline
import paceline.torch as pt


@pytest.mark.parametrize("grouped", [False, True])
def test_steps_count_alike_in_one_round_across_a_failover_and_a_restart(up, grouped):
    cluster = up(shards=2, mode="lockstep", min_workers=3)
    options = {"host_group": f"{cluster.job}"[-20:] if grouped else ""}
    random = np.random.default_rng(0)
    keys = np.arange(2000)
    counts, expected = np.zeros(len(keys)), np.full(len(keys), 100.0)
    for life in range(2):
        workers = [cluster.connect(f"worker{i}", **options) for i in range(3)]
        for worker in workers:
            worker.sparse("rows", 2, init=paceline.Constant(100), min_count=4, bf16=grouped)
        for clock in range(4):
            if (life, clock) == (0, 2):
                cluster.kill_primary()
            pushes = [random.choice(keys, 400) for _ in workers]
            steps = [worker.begin() for worker in workers]
            tickets = [
                s.push({"rows": (k, np.ones((400, 2)))}) for s, k in zip(steps, pushes, strict=True)
            ]
            for ticket in tickets:
                ticket.wait(60)
            counts += sum(np.isin(keys, pushed) for pushed in pushes)
            expected += (counts >= 4) * np.bincount(np.concatenate(pushes), minlength=len(keys))
            np.testing.assert_array_equal(cluster.observe("rows", keys)[:, 0], expected)
        for worker in workers:
            worker.close()
        cluster.run("down")
        cluster.run("up")
    with paceline.observe(cluster.job).snapshot() as snapshot:
        np.testing.assert_array_equal(snapshot.keys("rows"), keys[counts >= 4])


def test_the_option_is_checked_and_shown(up):
    with up(shards=1).connect("worker") as worker:
        for bad in (-1, 256, 1.5):
            with pytest.raises(paceline.InvalidArgument, match="min_count"):
                worker.sparse("rows", 1, min_count=bad)
        worker.sparse("rows", 1, min_count=3)
        assert worker.tables()["rows"].min_count == 3
        with pytest.raises(paceline.InvalidArgument, match="min_count=3"):
            worker.sparse("rows", 1, min_count=2)
        with pytest.raises(paceline.InvalidArgument, match=r"shape \[2, 2\]"):
            worker.dense("tower", 5, shape=(2, 2))


def test_a_pytorch_model_takes_it(up):
    cluster = up(mode="lockstep")
    model = torch.nn.Sequential(torch.nn.Embedding(5, 2, device="meta"))
    pt.convert(model, init=paceline.Normal(), min_count=3)
    with cluster.connect("worker") as worker:
        optimizer = pt.Optimizer(sgd(model), model, worker)
        table = "0.weight"
        for steps, admitted in ((2, []), (1, [0, 1, 3])):
            train(model, optimizer, steps)
            with paceline.follow(cluster.job, timeout=60) as follower:
                assert follower.latest().keys(table).tolist() == admitted
