"""A script's replace_optimizer beside other ranks, refusals, an operator and rollbacks."""

import copy
import functools

import pytest
import torch
from tables_support import in_threads, sgd, tower, train
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt

IDS = torch.arange(4)
WEIGHTS = "0.weight", "1.weight", "1.bias"
RESET = {"replace_optimizer": "reset_state"}
ADAM = paceline.Adam(0.01, eps=1e-14)


def adagrad(model, lr=0.3):
    return torch.optim.Adagrad(model.parameters(), lr)


def adam(model):
    return torch.optim.Adam(model.parameters(), ADAM.lr, eps=ADAM.eps)


class Fork:
    """A job whose run "base" has trained under Adagrad, beside the same in PyTorch."""

    def __init__(self, job):
        torch.manual_seed(0)
        self.job, self.theirs = job, tower()
        self.first, self.plain = copy.deepcopy(self.theirs), adagrad(self.theirs)
        self.launch("base", adagrad)
        train(self.theirs, self.plain, ids=IDS)

    def launch(self, run, make, steps=3, after_third=None, **options):
        with paceline.connect(self.job) as worker:
            model = pt.convert(copy.deepcopy(self.first), sparse_updates=True)
            optimizer = pt.Optimizer(make(model), model, worker, run=run, **options)
            shared = paceline.Pass(run, steps, 1, fingerprint="ids")
            for step, _ in enumerate(
                optimizer.steps(range(steps) if "rank" in options else shared)
            ):
                optimizer.zero_grad()
                optimizer.backward(model(IDS).square().mean(), len(IDS))
                optimizer.step()
                if step == 2 and after_third:
                    optimizer.ticket.wait(60)
                    after_third()

    def replace_by_command(self):
        for name in self.theirs.state_dict():
            paceline.set_table(name, self.job, optimizer=ADAM, reset_state=True)

    def assert_alike(self):
        with pt.attach(served := tower(), self.job).snapshot():
            assert_close(served.state_dict(), self.theirs.state_dict())


@pytest.fixture
def fork(job):
    return Fork(job)


def test_all_ranks_may_ask_for_it(fork):
    launch = functools.partial(fork.launch, "new", adam, workers=3, **RESET)
    in_threads(*(functools.partial(launch, rank=rank) for rank in range(3)))
    train(fork.theirs, adam(fork.theirs), ids=IDS)
    fork.assert_alike()


def shampoo_last(model):
    others = torch.optim.Adam([model[0].weight, model[1].bias])
    return [others, pt.Shampoo([model[1].weight])]


def ftrl_for_rows(model):
    return adam(pt.convert(model, optimizer=paceline.FTRL()))


@pytest.mark.parametrize(
    ("run", "make", "options", "cause"),
    [
        ("new", adam, {"clamp": {"1.bias": (0, 1)}}, "clamp"),
        ("new", shampoo_last, {}, "dealt to the shards anew"),
        ("new", ftrl_for_rows, {}, "would be lost"),
        ("base", adam, {}, "a new run="),
    ],
)
def test_a_launch_that_is_refused_has_reset_no_table(fork, run, make, options, cause):
    with pytest.raises(ValueError, match=cause):
        fork.launch(run, make, **RESET, **options)
    fork.launch("next", adagrad)
    train(fork.theirs, fork.plain, ids=IDS)
    fork.assert_alike()


def test_a_new_rate_alone_resets_the_state_and_only_once(fork):
    slower = functools.partial(adagrad, lr=0.03)
    for run in "tuesday", "wednesday":
        fork.launch(run, slower, **RESET)
    train(fork.theirs, slower(fork.theirs), 6, IDS)
    fork.assert_alike()


def test_a_clip_can_be_taken_back(fork):
    for run, options in ("clipped", {"clip_value": 1e6}), ("plain", {}):
        fork.launch(run, adagrad, replace_optimizer="keep_state", **options)
        clips = {paceline.observe(fork.job).tables()[it].optimizer.clip for it in WEIGHTS}
        assert clips == {options.get("clip_value", 0)}


def test_a_launch_that_finds_no_room_has_reset_no_table(up):
    cluster = up(shards=1, replicas=1, spares=0, durability="memory")
    cluster.run("down")
    file = cluster.job / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 64"))
    cluster.run("up")

    def launch(make, **options):
        with paceline.connect(cluster.job) as worker:
            model = nn.Sequential(nn.Embedding(12_000, 250), nn.Linear(250, 1))
            pt.Optimizer(make(pt.convert(model, sparse_updates=True)), model, worker, **options)

    launch(sgd)
    before = paceline.observe(cluster.job).tables()
    with pytest.raises(ValueError, match=r"the new optimizer for table '0\.weight' needs"):
        launch(lambda model: torch.optim.Adam(model.parameters(), amsgrad=True), **RESET)
    assert paceline.observe(cluster.job).tables() == before


def test_an_operators_optimizer_has_its_own_rate_under_a_running_script(fork):
    fork.launch("slower", functools.partial(adagrad, lr=0.03), 6, fork.replace_by_command)
    fork.plain.param_groups[0]["lr"] = 0.03
    for optimizer in (fork.plain, adam(fork.theirs)):
        train(fork.theirs, optimizer, ids=IDS)
    fork.assert_alike()


@pytest.mark.parametrize("by_command", [False, True])
def test_no_script_trains_on_with_the_optimizer_that_a_rollback_brings(fork, tmp_path, by_command):
    def begin():
        paceline.checkpoint(tmp_path / "saved", fork.job)
        if by_command:
            fork.replace_by_command()
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        fork.launch("long", adagrad, 9, begin)
    roll_back = functools.partial(paceline.restore, tmp_path / "saved", fork.job, replace=True)
    with pytest.raises(paceline.RolledBack):
        fork.launch("new", adam, 6, roll_back, takes_over=True, **({} if by_command else RESET))
    fork.launch("new", adam, 6, takes_over=True, **RESET)
    train(fork.theirs, fork.plain, ids=IDS)
    train(fork.theirs, adam(fork.theirs), 6, IDS)
    fork.assert_alike()
