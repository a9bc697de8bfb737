"""A collective in a loop over own batches is refused once the ranks' loops may differ."""

import multiprocessing
import os
from contextlib import nullcontext, suppress
from itertools import islice

import pytest
import torch
import torch.distributed as dist
from state_support import Crash, Stateful, share_of, wrap

import paceline


def train(model, optimizer, batches, logs=True):
    for batch in batches:
        optimizer.backward(model(batch), len(batch))
        if logs:
            dist.all_reduce(torch.ones(1))
        optimizer.step()


def resuming_rank(job, rank):
    def launch():
        worker = paceline.connect(job, f"rank {rank}")
        return worker, *wrap(worker, rank=rank, workers=2)

    def batches(optimizer):
        return optimizer.steps(Stateful(share_of(rank) * 2), name="clicks")

    worker, model, optimizer = launch()
    with suppress(Crash), worker:
        for _ in range(2):  # Within one launch, the ranks go on from the same place.
            train(model, optimizer, islice(batches(optimizer), 1))
            optimizer.ticket.wait()
        train(model, optimizer, islice(batches(optimizer), rank), logs=False)
        optimizer.ticket.wait()
        raise Crash
    dist.barrier()
    worker, model, optimizer = launch()
    with pytest.raises(ValueError, match=r"earlier launch.* Reduce after the loop"), worker:
        train(model, optimizer, batches(optimizer))
    dist.barrier()
    worker, model, optimizer = launch()
    with worker:
        train(model, optimizer, batches(optimizer), logs=False)
        dist.all_reduce(torch.ones(1))
        assert model.rows.weight.flatten().tolist() == [2] * 12


def trimmed_rank(job, rank):
    with paceline.connect(job) as worker:
        model, optimizer = wrap(worker, rank=rank, workers=2)
        for is_late in False, True:
            paceline.Step.out_of_time = lambda _, is_late=is_late: is_late
            with pytest.raises(ValueError, match="trim=False") if is_late else nullcontext():
                for parts in optimizer.steps(share_of(rank), micro_batches=2):
                    for batch in parts:
                        optimizer.backward(model(batch), len(batch))
                    dist.all_reduce(torch.ones(1))
                    optimizer.step()


def in_group(script, job, store, rank):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=2)
    try:
        script(job, rank)
    except pytest.fail.Exception as error:  # A pool would never report it.
        raise AssertionError(error.msg) from None
    dist.destroy_process_group()


@pytest.mark.parametrize("script", [resuming_rank, trimmed_rank])
def test_collectives_that_may_not_pair_are_refused(job, tmp_path, script):
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap(in_group, [(script, job, tmp_path / "store", rank) for rank in range(2)], 1)
