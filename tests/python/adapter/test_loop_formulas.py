"""Each of PyTorch's optimizers is translated with its options, and follows a schedule of both
its rate and its momentum."""

import pytest
import torch
from loop_support import Model, after_steps, assert_job_has
from torch import optim

import paceline.torch as pt

FORMULAS = [
    (optim.SGD, {"weight_decay": 0.05}),
    (optim.SGD, {"momentum": 0.8, "nesterov": True, "weight_decay": 0.01}),
    (optim.SGD, {"momentum": 0.8, "dampening": 0.3}),
    (optim.Adagrad, {"eps": 1e-3, "lr_decay": 0.1, "initial_accumulator_value": 0.1}),
    (optim.Adam, {"eps": 1e-3, "amsgrad": True, "weight_decay": 0.01}),
    (optim.Adam, {"eps": 1e-3, "weight_decay": 0.2, "decoupled_weight_decay": True}),
    (optim.AdamW, {"eps": 1e-3, "weight_decay": 0.2, "maximize": True}),
    (optim.RMSprop, {"eps": 1e-3, "momentum": 0.7, "centered": True}),
]


@pytest.mark.parametrize(("kind", "options"), FORMULAS)
def test_dense_parameters_follow_their_formula(worker, kind, options):
    def trained(worker):
        model = Model(norm=False)
        optimizer = kind(model.parameters(), **options)
        cycles = "betas" in optimizer.defaults or "momentum" in options
        scheduler = optim.lr_scheduler.OneCycleLR(optimizer, 0.05, 7, cycle_momentum=cycles)
        if worker is not None:
            optimizer = pt.Optimizer(optimizer, model, worker, scheduler=scheduler)
        for _ in after_steps(model, optimizer):
            scheduler.step()
        return model

    trained(worker)
    assert_job_has(worker.job, trained(None))


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize("kind", [optim.SparseAdam, optim.Adagrad])
def test_sparse_gradients_follow_their_formula(worker, kind):
    """Under Adagrad, one of the two stays with the dense parameters."""

    def trained(worker):
        model = Model(norm=False)
        model.user.sparse = model.ad.sparse = True
        optimizer = kind([model.user.weight, model.ad.weight], 0.05)
        if worker is not None:
            pt.convert(model, exclude=["ad"] * (kind is optim.Adagrad))
            optimizer = pt.Optimizer(optimizer, model, worker)
        list(after_steps(model, optimizer))
        return model

    ours, theirs = trained(worker), trained(None)
    torch.testing.assert_close(ours.state_dict(), theirs.state_dict(), atol=1e-5, rtol=1e-5)
