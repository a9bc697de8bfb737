"""Constraints and new optimizers, as a PyTorch script names them."""

import copy

import pytest
import torch
from tables_support import EDITS, IDS, sgd, tower, train
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt


@pytest.mark.parametrize("kind", [nn.Embedding, nn.EmbeddingBag])
def test_they_train_as_an_embeddings_max_norm_and_edits_after_each_step_do(worker, kind):
    torch.manual_seed(0)
    theirs, ids = nn.Sequential(kind(4, 3, max_norm=0.8), nn.Linear(3, 2)), IDS.view(2, 2)
    ours = pt.convert(copy.deepcopy(theirs))
    limits = {"clamp": {"1.bias": (0, None)}, "max_norm": {"1.weight": 0.3}}
    optimizer, plain = pt.Optimizer(sgd(ours, 2), ours, worker, **limits, **EDITS), sgd(theirs, 2)

    @torch.no_grad()
    def edit(*_):
        theirs[1].bias.clamp_(min=0)
        theirs[1].weight.renorm_(2, 0, 0.3)

    edit()
    plain.register_step_post_hook(edit)
    assert_close(ours(ids), theirs(ids))
    train(ours, optimizer, 5, ids)
    train(theirs, plain, 5, ids)
    assert_close(ours(ids), theirs(ids))


@pytest.mark.parametrize("way", ["attach", "follow", "load"])
def test_a_fresh_embedding_with_a_max_norm_is_served(worker, tmp_path, way):
    def made():
        return nn.Sequential(nn.Embedding(10**9, 3, max_norm=0.8, device="meta"), nn.Linear(3, 2))

    trained = pt.convert(made(), init=paceline.Uniform(-0.4, 0.4), max_rows=99)
    train(trained, pt.Optimizer(sgd(trained, 9), trained, worker, **EDITS))
    served, ids = made(), torch.arange(9)
    if way == "load":
        paceline.export(tmp_path / "model", worker.job)
        pt.load(served, tmp_path / "model")
    else:
        getattr(pt, way)(served, worker.job)
    with torch.no_grad():
        assert_close(served(ids), trained(ids))


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize("norm", [None, 9])
@pytest.mark.parametrize("way", ["attach", "follow", "load"])
def test_a_max_norm_that_the_job_lacks_is_applied_or_refused(worker, tmp_path, way, norm, device):
    trained = pt.convert(nn.Sequential(nn.Embedding(4, 3, max_norm=norm), nn.Linear(3, 2)))
    nn.init.constant_(trained[0].weight, 2)
    pt.Optimizer(sgd(trained), trained, worker, start="twos", **EDITS)
    served = nn.Sequential(nn.Embedding(4, 3, max_norm=0.5, device=device), nn.Linear(3, 2))
    pt.convert(served)
    if way == "load":
        paceline.export(tmp_path / "model", worker.job)
        pt.load(served, tmp_path / "model")
    else:
        getattr(pt, way)(served, worker.job)
    with torch.no_grad():
        if way == "load":
            assert_close(served[0](IDS).norm(dim=-1), torch.full(IDS.shape, 0.5))
        else:
            with pytest.raises(ValueError, match="paceline table set"):
                served[0](IDS)


def test_a_converted_embedding_keeps_its_max_norm_until_it_has_a_job():
    model = pt.convert(nn.Sequential(nn.Embedding(4, 3, max_norm=0.5)))
    model.load_state_dict({"0.weight": torch.ones(4, 3)})
    assert_close(model(IDS).norm(dim=-1), torch.full(IDS.shape, 0.5))


def test_a_frozen_parameter_is_what_the_job_has_made_of_it(worker):
    model = tower()
    model[1].bias.requires_grad_(False).fill_(5)
    pt.convert(model)
    train(model, pt.Optimizer(sgd(model), model, worker, clamp={"1.bias": (-1, 1)}, **EDITS))
    assert model[1].bias == 1


def test_a_clamp_that_the_job_lacks_is_refused_even_for_a_weight_in_no_group(job):
    def launch(**options):
        with paceline.connect(job) as worker:
            model = pt.convert(tower())
            pt.Optimizer(sgd(model[0]), model, worker, **options, **EDITS)

    launch()
    with pytest.raises(ValueError, match="paceline table set"):
        launch(clamp={"1.bias": (0, 1)})
    paceline.set_table("1.bias", job, clamp=(0, 1))
    launch(clamp={"1.bias": (0, 1)})


def test_what_names_no_parameter_or_two_norms_is_refused(worker):
    model = pt.convert(tower())
    for clamp in ({"bias": (0, 1)}, (0, 1)):
        with pytest.raises(ValueError, match=r"names of some of .*1\.bias"):
            pt.Optimizer(sgd(model), model, worker, clamp=clamp)
    assert not worker.tables()
    with pytest.raises(ValueError, match="one max_norm"):
        pt.convert(nn.Embedding(4, 2, max_norm=1), max_norm=2)
    model = pt.convert(nn.Sequential(nn.Embedding(4, 2, max_norm=1)))
    assert pt.convert(model, exclude=["0"])[0].max_norm == 1


def test_an_experiment_goes_on_from_the_jobs_weights_with_its_own_optimizer(job):
    torch.manual_seed(0)
    theirs, ids = tower(), torch.arange(4)
    first = copy.deepcopy(theirs)

    def launch(run, make, **options):
        with paceline.connect(job) as worker:
            model = pt.convert(copy.deepcopy(first), sparse_updates=True)
            wrapped = pt.Optimizer(make(model), model, worker, run=run, resume=False, **options)
            train(model, wrapped, ids=ids)
            return model(ids).detach()

    def adam(beta2):
        return lambda model: torch.optim.Adam(model.parameters(), 0.1, (0.9, beta2), 1e-14)

    train(theirs, plain := adam(0.999)(theirs), ids=ids)
    launch("base", adam(0.999))
    with pytest.raises(ValueError, match='replace_optimizer="keep_state"'):
        launch("untold", adam(0.5))
    plain.param_groups[0]["betas"] = 0.9, 0.5
    train(theirs, plain, ids=ids)
    assert_close(launch("kept", adam(0.5), replace_optimizer="keep_state"), theirs(ids))

    def adagrad(model):
        return torch.optim.Adagrad(model.parameters(), 0.3)

    plain = adagrad(theirs)
    for run in ("reset", "again"):
        train(theirs, plain, ids=ids)
        assert_close(launch(run, adagrad, replace_optimizer="reset_state"), theirs(ids))


@pytest.mark.parametrize("limits", [(0.01, 1), (None, -0.5)])
def test_an_embedding_with_weights_of_its_own_takes_a_clamp_without_zero(worker, limits):
    model = pt.convert(nn.Sequential(nn.Embedding(4, 3)))
    expected = model[0].weight.detach().clamp(*limits)
    pt.Optimizer(sgd(model, 1), model, worker, clamp={"0.weight": limits}, **EDITS)
    assert_close(model(torch.arange(4)), expected)


def test_a_served_model_takes_no_version_that_lacks_its_max_norm(worker, tmp_path):
    def made(max_norm):
        return nn.Sequential(nn.Embedding(9, 4, max_norm=max_norm)).eval()

    trained, ids = made(None), torch.arange(9)
    nn.init.constant_(trained[0].weight, 3)
    pt.Optimizer(sgd(pt.convert(trained), 1), trained, worker)
    paceline.export(tmp_path / "monday", worker.job)
    paceline.set_table("0.weight", worker.job, max_norm=1)
    paceline.export(tmp_path / "tuesday", worker.job)
    paceline.promote(tmp_path / "tuesday", worker.job)
    models = gated, following, attached = [made(1.0) for _ in range(3)]
    readers = [
        pt.follow(gated, worker.job, promoted=True),
        pt.follow(following, worker.job),
        pt.attach(attached, worker.job),
    ]
    paceline.promote(tmp_path / "monday", worker.job)
    paceline.set_table("0.weight", worker.job, max_norm=2)
    for reader in readers:
        with pytest.raises(ValueError, match=r"table set 0\.weight max_norm=1"):
            reader.refresh()
    paceline.set_table("0.weight", worker.job, max_norm=1)
    paceline.promote(tmp_path / "tuesday", worker.job)
    for model, reader in zip(models, readers, strict=True):
        reader.refresh()
        with torch.no_grad():
            assert_close(model(ids), torch.full((9, 4), 0.5))
