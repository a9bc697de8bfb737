"""A served model has weights only in model(...) and in a snapshot."""

import copy

import pytest
import torch
from torch.testing import assert_close

import paceline.torch as pt
from contract import toy


def serve_beside_training(how):
    model, optimizer = toy.set_up()
    reader = getattr(pt, how)(served := toy.Model(), optimizer.worker.job)
    compiled = torch.compile(served.forward, backend="eager")
    for name in "ab":
        toy.train(model, optimizer, toy.a_pass(name))
        reader.refresh()
        with optimizer.paused(), reader.snapshot():
            assert_close(compiled(toy.IDS), model(toy.IDS))
            assert_close(copy.deepcopy(served.top).weight, model.top.weight)
        with pytest.raises(Exception, match="snapshot"):
            compiled(toy.IDS)


@pytest.mark.parametrize("how", ["attach", "follow"])
def test_a_snapshot_serves_methods_copies_and_a_compiled_forward(job, how):
    job.run(serve_beside_training, how)
