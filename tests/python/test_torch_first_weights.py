"""Whose starting weights count, on a job that holds no step."""

import copy
import sys
import threading

import pytest
import torch
from torch import nn
from torch.testing import assert_close
from torch_support import in_threads, sgd, train

import paceline
import paceline.torch as pt
from paceline.torch import _start


@pytest.fixture
def job():
    with paceline.local_cluster(2, replicas=1, spares=0, mode="async", durability="memory") as job:
        yield job


def drawn():
    model = nn.Sequential(nn.Embedding(40, 2), nn.BatchNorm1d(2), nn.Linear(2, 1))
    model[1].running_mean.normal_()
    model.register_buffer("multiplier", torch.randint(2**40, ()))
    return pt.convert(model)


def loaded():
    (model := drawn()).load_state_dict(drawn().state_dict())
    return model


def set_through_data():
    (model := drawn())[0].weight.data.add_(5)
    return model


def state_of(model):
    return copy.deepcopy(model.state_dict())


def launch(job, model, rank=0):
    """It ends before its first step. Gives the model's own state, and the one that it got."""
    own = state_of(model)
    with paceline.connect(job) as worker:
        train(model, pt.Optimizer(sgd(model), model, worker, rank=rank), steps=0)
        return own, state_of(model)


@pytest.mark.parametrize("rank", [0, None])
def test_a_relaunch_starts_from_its_own_weights(job, rank):
    for make in drawn, drawn, set_through_data, drawn, loaded, loaded:
        assert_close(*launch(job, make(), rank))


def test_a_relaunch_with_other_arguments_starts_from_its_own_draw(job, monkeypatch):
    launch(job, drawn())
    monkeypatch.setattr(sys, "argv", [*sys.argv, "--batch=32"])
    assert_close(*launch(job, drawn()))


def test_a_relaunch_keeps_what_was_assigned_since(job):
    launch(job, drawn())
    with paceline.connect(job) as worker:
        worker.assign({"0.weight": ([1], [[7.0, 7.0]])})
    own, got = launch(job, drawn())
    assert got["0.weight"][1].tolist() == [7, 7]
    assert_close(got["2.weight"], own["2.weight"])


@pytest.mark.parametrize("keeps", [False, True])
@pytest.mark.parametrize(
    ("make", "command"), [(loaded, None), (set_through_data, ["setup.py"]), (drawn, ["setup.py"])]
)
def test_rank_0_must_say_whether_it_means_a_setups_weights(job, monkeypatch, make, command, keeps):
    with monkeypatch.context() as patch:
        patch.setattr(sys, "argv", command or sys.argv)
        first, _ = launch(job, make())
    own = state_of(model := drawn())
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd(model), model, worker, rank=0)
        with pytest.raises(ValueError, match="an earlier launch's starting weights"):
            train(model, optimizer)
        optimizer.refresh() if keeps else model.load_state_dict(own)
        train(model, optimizer, steps=0)
        assert_close(state_of(model), first if keeps else own)


def test_a_worker_with_no_rank_trains_on_a_setups_warm_start(job):
    first, _ = launch(job, loaded(), None)
    assert_close(launch(job, drawn(), None)[1], first)


@pytest.mark.parametrize("ranks", [(0, 1), (None, None)])
def test_a_restart_leaves_the_weights_that_another_worker_holds(job, ranks):
    first = state_of(model := drawn())
    with paceline.connect(job) as other:
        with paceline.connect(job) as worker:
            pt.Optimizer(sgd(model), model, worker, rank=ranks[0])
            pt.Optimizer(sgd(model := drawn()), model, other, rank=ranks[1])
        assert_close(launch(job, drawn(), ranks[0])[1], first)


def test_a_relaunchs_other_ranks_wait_for_its_rank_0(job, monkeypatch):
    for rank in 0, 1:
        launch(job, drawn(), rank)
    monkeypatch.setenv("TORCHELASTIC_RUN_ID", "relaunch")
    waits, wait = threading.Event(), _start.Start._wait
    monkeypatch.setattr(_start.Start, "_wait", lambda it: (waits.set(), wait(it)))
    (_, got), (own, _) = in_threads(
        lambda: launch(job, drawn(), 1), lambda: waits.wait(60) and launch(job, drawn())
    )
    assert_close(got, own)


def test_a_warm_start_is_refused_while_a_rank_computes_on_an_earlier_launchs_weights():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(replicas=1, spares=0, mode="lockstep", **patient) as job:
        launch(job, drawn())
        with paceline.connect(job) as other, paceline.connect(job) as worker:
            early = pt.Optimizer(sgd(model := drawn()), model, other, rank=1)
            for _ in early.steps(range(1)):
                pt.Optimizer(sgd(late := drawn()), late, worker, rank=0)
                with pytest.raises(ValueError, match="has other weights"):
                    late.load_state_dict(drawn().state_dict())
                break


def test_without_ranks_weights_that_are_no_other_draw_are_refused_when_they_come_second(job):
    with paceline.connect(job) as first:
        pt.Optimizer(sgd(model := drawn()), model, first)
        launch(job, drawn(), None)
        with pytest.raises(ValueError, match="rank="):
            launch(job, set_through_data(), None)


@pytest.mark.parametrize("rank", [0, None])
def test_a_relaunch_does_not_scale_the_starting_weights_twice(job, rank):
    for seed in range(3):
        torch.manual_seed(0)
        own = state_of(model := drawn())
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(sgd(model), model, worker, rank=rank)
            model[0].weight.data.mul_(0.1)
            model[2].weight.data.mul_(3)
            torch.manual_seed(seed)
            bias = nn.init.normal_(model[2].bias).item()
            train(model, optimizer, steps=0)
            assert_close(model[0].weight.detach(), own["0.weight"] * 0.1)
            assert_close(model[2].weight.detach(), own["2.weight"] * 3)
            assert model[2].bias.item() == bias


def launch_with(job, change):
    """It changes its weights by hand after making the optimizer, and takes no step."""
    model = pt.convert(nn.Sequential(nn.Embedding(400, 2), nn.Linear(64, 8), nn.Linear(8, 1)))
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd(model), model, worker, rank=0)
        with torch.no_grad():
            change(*model)
        changed = state_of(model)
        train(model, optimizer, steps=0)
        assert_close(state_of(model), changed)
    return changed


def prune(weight):
    weight[weight.abs() < weight[weight != 0].abs().median()] = 0


@pytest.mark.parametrize(
    "change",
    [
        lambda table, layer, head: head.bias.add_(-3),
        lambda table, layer, head: head.weight.add_(1),
        lambda table, layer, head: table.weight[3].add_(1),
        lambda table, layer, head: table.weight.add_(torch.randn(400, 2)),
        lambda table, layer, head: layer.weight.lerp_(torch.ones(8, 64), 0.5),
        lambda table, layer, head: prune(layer.weight),
    ],
)
def test_a_relaunch_is_refused_a_change_by_hand_that_builds_on_the_first(job, change):
    torch.manual_seed(0)
    first = launch_with(job, change)
    with pytest.raises(ValueError, match="would count twice"):
        launch_with(job, change)
    got = launch_with(job, lambda *_: None)
    assert any(torch.equal(got[name], first[name]) for name in first)


def test_a_relaunch_sets_its_weights_by_hand_again(job):
    def change(table, layer, head):
        nn.init.normal_(table.weight, std=0.01)
        table.weight[0] = 0
        nn.init.xavier_uniform_(layer.weight)
        nn.init.constant_(layer.bias, next(constants))
        head.weight.div_(head.weight.norm())
        nn.init.uniform_(head.bias)

    torch.manual_seed(0)
    constants = iter([1, 0.1, 0, 0])
    for _ in range(4):
        launch_with(job, change)


def test_another_script_may_build_on_a_setups_change_by_hand(job, monkeypatch):
    launch_with(job, lambda table, layer, head: layer.weight.normal_())
    monkeypatch.setattr(sys, "argv", ["next.py"])
    with paceline.connect(job) as worker:
        model = pt.convert(nn.Sequential(nn.Embedding(400, 2), nn.Linear(64, 8), nn.Linear(8, 1)))
        optimizer = pt.Optimizer(sgd(model), model, worker, rank=0)
        optimizer.refresh()
        shifted = model[1].weight.data.add_(1).clone()
        train(model, optimizer, steps=0)
        assert_close(model[1].weight, shifted)


def test_a_relaunch_loads_also_what_the_first_launchs_load_had_left_as_it_was(job):
    saved = state_of(first := drawn()) | {"2.bias": torch.ones(1)}
    for model in first, drawn():
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(sgd(model), model, worker, rank=0)
            model.load_state_dict(saved)
            train(model, optimizer, steps=0)
            assert_close(state_of(model), saved)


@pytest.mark.parametrize("seed", [1, 2])
def test_rank_0_is_told_once_that_a_rank_has_trained_on_another_seeds_weights(job, seed):
    def start(seed, rank):
        torch.manual_seed(seed)
        with paceline.connect(job) as worker:
            train(model := drawn(), pt.Optimizer(sgd(model), model, worker, rank=rank), steps=rank)

    start(1, rank=0)
    start(seed, rank=1)
    if seed != 1:
        with pytest.raises(ValueError, match="came before rank 0"):
            start(seed, rank=0)
    start(seed, rank=0)
