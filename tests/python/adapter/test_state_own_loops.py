"""A restart in epochs() may come to other loops than before, and loses none of their batches."""

import pytest
import torch

import paceline
import paceline.torch as pt


class CrashError(Exception):
    pass


def launch(job, shards, crashes=False, scores_first=False):
    """Every loop has the same batches, which stand for other data in each shard."""
    model, scored = torch.nn.ParameterList([torch.zeros(3)]), []
    with paceline.connect(job, "w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker, rank=0)
        for _ in optimizer.epochs("run", 1):
            for batch in optimizer.steps(range(2)) if scores_first else ():
                scored.append(batch)
                optimizer.skip()
            for shard in shards:
                for _ in optimizer.steps(range(2)):
                    (-model[0][shard]).backward()
                    optimizer.step()
            if crashes:
                raise CrashError
    return scored


@pytest.mark.parametrize("shards", [[2], [2, 0, 1]], ids=["resumed", "shuffled"])
def test_a_restart_trains_the_shard_that_was_left(job, shards):
    with pytest.raises(CrashError):
        launch(job, [0, 1], crashes=True)
    launch(job, shards)
    with paceline.observe(job) as observer:
        assert observer.read({"0": None})["0"][2] == 2


def test_a_restart_may_score_before_it_trains(job):
    with pytest.raises(CrashError):
        launch(job, [0], crashes=True)
    assert launch(job, [1], scores_first=True) == [0, 1]
