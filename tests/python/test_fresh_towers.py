"""Under a bound, most workers compute on the newest tower."""

import copy
import itertools
import pickle
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

import paceline
import paceline.torch as pt

WORKERS = 4
COUNTING = {"optimizer": paceline.SGD(lr=1), "age_aware": False, "init": paceline.Constant(0)}


def run_all(work):
    with ThreadPoolExecutor(WORKERS) as pool:
        return list(pool.map(work, range(WORKERS)))


def steps_missed(cluster, tower_options):
    """For each step, how many of the fleet's steps of earlier clocks its read lacked."""
    together = threading.Barrier(WORKERS, timeout=120)  # Or a busy machine would make laggards.

    def work(rank):
        missed = []
        with cluster.connect(f"w{rank}") as worker:
            tower = worker.dense("tower", size=1, **tower_options)
            for _ in range(30):
                step = worker.begin(timeout=60)
                missed.append(step.clock * WORKERS - abs(step.read({tower: None})[tower][0]))
                time.sleep(0.1)
                together.wait()
                step.push({tower: [1]})
        return missed

    return np.array(run_all(work))[:, 5:]


def test_a_quorum_of_each_clock_is_in_the_next_clocks_tower(up):
    cluster = up(min_workers=WORKERS, patient=True)
    assert np.mean(steps_missed(cluster, COUNTING) <= 1) > 0.7
    assert cluster.observe("tower")[0] == -30 * WORKERS


@pytest.mark.parametrize("reason", ["no optimizer", "no quorum"])
def test_other_reads_do_not_wait(up, reason):
    cluster = up(min_workers=WORKERS, patient=True)
    if reason == "no quorum":
        cluster.run("set", "quorum=0")
    assert np.median(steps_missed(cluster, COUNTING if reason == "no quorum" else {})) > 1


def test_a_read_does_not_spend_its_timeout_on_a_quorum(up):
    cluster = up(min_workers=2)
    with cluster.connect("quick") as quick, cluster.connect("stalled") as stalled:
        tower = quick.dense("tower", size=1, **COUNTING)
        stalled.begin(timeout=60)
        step = quick.begin(timeout=60)
        step.read({tower: None})
        time.sleep(3)  # So it would wait for as long.
        step.push({tower: [1]})
        assert quick.begin(timeout=60).read({tower: None}, timeout=2)[tower][0] in (0, -1)


@pytest.mark.parametrize(("mode", "preview"), [("3", True), ("3", False), ("lockstep", True)])
def test_only_previews_run_ahead_of_the_committed_tower(up, mode, preview):
    cluster, steps = up(min_workers=WORKERS, mode=mode, patient=True), 40
    keys = np.arange(20_000)
    gradient = np.ones((len(keys), 64), np.float32)

    def work(rank):
        ahead = 0
        with cluster.connect(f"w{rank}") as worker:
            tower = worker.dense("tower", size=1000, **COUNTING)
            rows = worker.sparse("rows", dim=64, **COUNTING)
            for _ in range(steps):
                step = worker.begin(timeout=60)
                seen = -step.read({tower: None, rows: keys[:8]}, preview=preview)[tower]
                committed = -step.read({tower: None})[tower]
                ahead += bool((seen > committed).any())
                assert seen.min() >= (step.clock - 3) * WORKERS
                step.push({tower: np.ones(1000), rows: (keys, gradient)})
        return ahead

    assert (sum(run_all(work)) > 0) == (preview and mode != "lockstep")
    assert (cluster.observe("tower") == -steps * WORKERS).all()


def test_a_preview_is_clipped_for_outliers_in_cold_rows(up):
    cluster, steps, cold = up(min_workers=WORKERS, patient=True), 40, 500
    gradient = np.zeros((cold, 64), np.float32)
    gradient[0, 0] = 1e4

    def work(rank):
        seen = []
        with cluster.connect(f"w{rank}") as worker:
            tower = worker.dense("tower", size=100, **COUNTING)
            rows = worker.sparse("rows", dim=64, **COUNTING)
            for index in range(steps):
                step = worker.begin(timeout=60)
                read = step.read({tower: None}, preview=True)
                if read.previewed:
                    seen.append(-read[tower].min())
                keys = (index * WORKERS + rank) * cold + np.arange(cold)
                step.push({tower: np.ones(100), rows: (keys, gradient)}, clip_norm=1)
        return seen

    seen = np.concatenate(run_all(work))
    # A clock moves the tower by 2e-4. Clipped by the tower's own norm, it would move by 0.1.
    assert seen.size > steps
    assert 0.004 < seen.max() < 0.02


def test_previewed_rows_are_damped_only_if_cold_ones_carry_their_gradient_and_come_again(up):
    cluster, steps, cold = up(min_workers=WORKERS, patient=True), 30, 500

    def hot_rows_move(name, cold_gradient, ids):
        """With so many examples in a step, a row is hot only if nearly all steps have it."""
        gradient = np.full((1 + cold, 64), cold_gradient, np.float32)
        gradient[0] = 1

        def work(rank):
            with cluster.connect(f"w{rank}") as worker:
                tower = worker.dense("tower", size=100, **COUNTING)
                rows = worker.sparse(name, dim=64, **COUNTING | {"age_aware": True})
                random = np.random.default_rng(rank)
                drawn = (
                    np.append(0, 1 + random.choice(ids, cold, False)) for _ in range(steps + 1)
                )
                for keys, upcoming in itertools.pairwise(drawn):
                    step = worker.begin(timeout=60)
                    step.read({tower: None, rows: keys}, preview=True)
                    worker.prefetch({rows: upcoming})
                    time.sleep(0.01)
                    step.push({tower: np.ones(100), rows: (keys, gradient)}, examples=20_000)

        run_all(work)
        return -cluster.observe(name, [0])[0, 0]

    damped = hot_rows_move("cold", 1, ids=4 * cold)
    assert hot_rows_move("hot", 0.01, ids=4 * cold) > 1.5 * damped
    assert hot_rows_move("rare", 1, ids=10**9) > 1.5 * damped


def test_the_pytorch_adapter_asks_for_previews_unless_told(up, monkeypatch):
    asked, read = [], paceline.Step.read

    def spy(step, queries, **options):
        asked.append(options.get("preview", False))
        return read(step, queries, **options)

    monkeypatch.setattr(paceline.Step, "read", spy)
    for options in {}, {"preview": False}, {"exact": True}:
        asked.clear()
        model = torch.nn.Linear(1, 1)
        with up().connect("w") as worker:
            optimizer = pt.Optimizer(
                torch.optim.SGD(model.parameters(), 1), model, worker, **options
            )
            for batch in optimizer.steps([torch.ones(1)] * 3, resumes_itself=True):
                model(batch).backward()
                optimizer.step()
                optimizer.zero_grad()
        assert any(asked) == (not options)


@pytest.mark.parametrize("option", [{"preview": True}, {"bits": 16}, {"bf16": True}])
def test_an_exact_optimizer_refuses_shortcuts(up, option):
    model = torch.nn.Linear(1, 1)
    with up().connect("w") as worker, pytest.raises(paceline.InvalidArgument, match="exact=True"):
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker, exact=True, **option)


@pytest.mark.parametrize("way", ["state_dict", "copy", "editing", "paused", "step", "break"])
def test_a_preview_does_not_leave_its_step(up, monkeypatch, way):
    read = paceline.Step.read

    def preview_far_ahead(step, queries, **options):
        answer = read(step, queries, **options)
        answer.previewed = options.get("preview", False)
        for values in answer.values() if answer.previewed else ():
            values += 100
        return answer

    monkeypatch.setattr(paceline.Step, "read", preview_far_ahead)
    cluster, model = up(), torch.nn.Linear(1, 1, bias=False)
    with cluster.connect("w") as worker:
        optimizer = pt.Optimizer(
            torch.optim.SGD(model.parameters(), 1), model, worker, preview=True, run="day"
        )
        for batch in optimizer.steps([torch.ones(1)] * 2):
            loss = model(batch)
            assert loss.item() > 90
            if way == "state_dict":
                assert model.state_dict()["weight"].item() < 10
            elif way == "copy":
                for make_twin in copy.deepcopy, pickle.dumps:
                    with pytest.raises(paceline.InvalidArgument, match="within a batch"):
                        make_twin(model)
                assert model.weight.item() > 90
            elif way == "editing":
                with (
                    pytest.raises(paceline.InvalidArgument, match="loop"),
                    optimizer.editing("half"),
                ):
                    model.weight.data.mul_(0.5)
                assert model.state_dict()["weight"].item() < 10
            elif way == "paused":
                with optimizer.paused():
                    assert model.weight.item() < 10
            elif way == "step":
                loss.backward()
                optimizer.step()
                optimizer.zero_grad()
                assert model.weight.item() < 10
            break
        assert model.weight.item() < 10
    assert cluster.observe("weight").item() < 10
