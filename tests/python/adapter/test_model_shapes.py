"""The job knows its model's shape, and whose weights it starts from."""

import time

import pytest
import torch
from tables_support import IDS, sgd, train
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt


def make(rows=10, width=4, last=True, buffer=3, device="cpu"):
    model = nn.Sequential(nn.Embedding(rows, 2, device=device), nn.Linear(2, width))
    model.extend([nn.Linear(width, 1)] * last)
    if buffer:
        model.register_buffer("primes", torch.randint(2**40, (buffer,)))
    return pt.convert(model, init=paceline.Normal(0.5) if device == "meta" else None)


def trained(worker, model, steps=3, **options):
    optimizer = pt.Optimizer(sgd(model), model, worker, **options)
    train(model, optimizer, steps)
    return optimizer


OTHERS = {
    r"0.weight does not fit .*shape \(20, 2\), not shape \(10, 2\)": {"rows": 20},
    r"0.weight does not fit .*shape \(7, 2\)": {"rows": 7, "device": "meta"},
    "1.weight does not fit": {"width": 8},
    r"model lacks \['2.weight', '2.bias'\]": {"last": False},
    r"model lacks \['primes'\]": {"buffer": 0},
    "primes does not fit": {"buffer": 2},
}


def test_another_model_is_refused_everywhere(worker, tmp_path):
    trained(worker, model := make())
    expected = model(IDS)
    paceline.export(tmp_path / "export", worker.job)
    for error, options in OTHERS.items():
        for fill in (
            lambda other: pt.load(other, tmp_path / "export"),
            lambda other: pt.attach(other, worker.job),
            lambda other: pt.follow(other, worker.job),
            lambda other: trained(worker, other),
        ):
            with pytest.raises(ValueError, match=error):
                fill(make(**options))
    pt.attach(part := make(last=False), worker.job, strict=False)
    assert_close(model[2](part(IDS)), expected)


@pytest.mark.parametrize("then", ["cpu", "meta"])
@pytest.mark.parametrize("now", ["cpu", "meta"])
def test_a_grown_vocabulary_gets_initial_rows(worker, tmp_path, then, now):
    trained(worker, old := make(device=then))
    rows = old[0](torch.arange(10))
    paceline.export(tmp_path / "export", worker.job)
    resumed, loaded = make(rows=20, device=now), make(rows=20, device=now)
    drawn = paceline.initial_rows("0.weight", 2, paceline.Normal(0.5), range(10, 20))
    expected = [
        it[0].weight[10:].clone() if now == "cpu" else torch.from_numpy(drawn)
        for it in (resumed, loaded)
    ]
    assert trained(worker, resumed, 0, strict=False).skipped.mismatched_keys == ["0.weight"]
    assert pt.load(loaded, tmp_path / "export", strict=False).mismatched_keys == ["0.weight"]
    for model, new_rows in zip((resumed, loaded), expected, strict=True):
        assert_close(model[0](torch.arange(20)), torch.cat([rows, new_rows]))
    trained(worker, make(rows=20, device=now))


def test_a_warm_start_takes_what_fits_and_says_what_it_skipped(worker, tmp_path, caplog):
    def ads(features, width):
        rows = pt.EmbeddingCollection(dict.fromkeys(features, 2))
        return nn.ModuleDict({"rows": rows, "top": nn.Linear(2 * len(features), width)})

    old = ads(["user", "page"], 1)
    optimizer = pt.Optimizer(sgd(old), old, worker)
    for _ in optimizer.steps([0]):
        old["top"](old["rows"]({"user": IDS})["user"].repeat(1, 2)).sum().backward()
        optimizer.step()
    paceline.export(tmp_path / "export", worker.job)
    new = ads(["user", "city", "hour"], 1)
    wider = new["top"].weight.clone()
    skipped = pt.load(new, tmp_path / "export", strict=False)
    assert skipped == (["city", "hour"], ["page"], ["top.weight"])
    assert all(name in caplog.text for names in skipped for name in names)
    with paceline.local_cluster(replicas=1, spares=0) as job, paceline.connect(job) as other:
        pt.Optimizer(sgd(new), new, other)
        assert_close(new["rows"]({"user": IDS}), old["rows"]({"user": IDS}))
        assert_close([*new["top"].parameters()], [wider, old["top"].bias])
        assert new["rows"]({"city": IDS})["city"].all()


def test_a_job_from_before_models_were_described_goes_on(worker, tmp_path):
    rows = torch.randn(10, 2)
    worker.sparse(
        "0.weight", 2, optimizer=paceline.SGD(0.1), reduce="mean", values=(range(10), rows)
    )
    worker.dense("primes", 3, optimizer=paceline.Mean(), values=[2, 3, 5])
    worker.begin().push().wait()
    paceline.export(tmp_path / "export", worker.job)

    def old(rows=10):
        model = make(rows)[:1]
        model.register_buffer("primes", torch.zeros(3, dtype=torch.int64))
        model.register_buffer("never_stored", torch.tensor(torch.inf))
        return model

    for fill in (
        lambda model: pt.load(model, tmp_path / "export"),
        lambda model: pt.attach(model, worker.job),
        lambda model: trained(worker, model, 0),
        lambda model: pt.attach(model, worker.job),
    ):
        with pytest.raises(ValueError, match=r"shape \(20, 2\), not shape \(10, 2\)"):
            fill(old(rows=20))
        fill(model := old())
        assert model.state_dict()["primes"].tolist() == [2, 3, 5]
        assert_close(model(IDS), rows[IDS])


def widen(worker):
    for table in "1.weight", "1.bias", "2.weight":
        paceline.drop_table(table, worker.job)
    trained(worker, make(width=8))


def rehash(worker):
    paceline.drop_table("0.weight", worker.job)
    trained(worker, make(rows=7))


def deepen(worker):
    trained(worker, make().append(nn.Linear(1, 1)), strict=False)


@pytest.mark.parametrize("change", [widen, rehash, deepen])
def test_a_follower_keeps_its_last_good_version(job, change, caplog):
    with paceline.connect(job, "first") as worker:
        trained(worker, model := make())
        expected = model(IDS)
    pt.attach(attached := make(), job)
    with pt.follow(served := make(), job) as follower, paceline.connect(job) as worker:
        began = time.monotonic()
        change(worker)
        changed = time.monotonic()
        with pytest.raises(ValueError, match=r"table|another model"):
            follower.refresh()
        assert_close(served(IDS), expected)
        assert time.monotonic() - changed < follower.staleness < time.monotonic() - began + 60
        assert "the follower stays at version" in caplog.text
        with pytest.raises(ValueError, match="another model"):
            attached(IDS)
