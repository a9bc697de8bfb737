"""A gated model is fitted to the promoted export, and not to what the job now trains."""

import pytest
import torch
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt

IDS = torch.arange(9)


def make_model():
    return nn.Sequential(nn.Embedding(9, 4), nn.Linear(4, 1))


def test_a_model_moves_only_to_promoted_versions(job, worker, tmp_path):
    trained = pt.convert(make_model())
    optimizer = pt.Optimizer(torch.optim.SGD(trained.parameters(), lr=0.1), trained, worker)

    def train_and_validate(name, **options):
        for _ in optimizer.steps(range(2)):
            optimizer.backward(trained(IDS).mean(), len(IDS))
            optimizer.step()
        paceline.export(tmp_path / name, job, **options)
        pt.load(loaded := make_model(), *options.values(), tmp_path / name)
        return loaded(IDS)

    monday = train_and_validate("monday")
    with pytest.raises(ValueError, match="nothing has been promoted"):
        pt.follow(make_model(), job, promoted=True)
    paceline.promote(tmp_path / "monday", job)
    tuesday = train_and_validate("tuesday", since=tmp_path / "monday")
    assert not torch.allclose(monday, tuesday)

    with pt.follow(served := make_model(), job, promoted=True) as follower, torch.no_grad():
        assert_close(served(IDS), monday)
        for name, scores in ("tuesday", tuesday), ("monday", monday):
            version = paceline.promote(tmp_path / name, job)["version"]
            follower.refresh(60)
            assert_close(served(IDS), scores)
            assert follower.version == version

    worker.close()
    paceline.drop_table("0.weight", job)
    with pt.follow(late := make_model(), job, promoted=True), torch.no_grad():
        assert_close(late(IDS), monday)
