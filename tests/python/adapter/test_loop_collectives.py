"""A collective in a loop is refused once the ranks' loops may differ."""

import itertools
import multiprocessing
import os
from contextlib import nullcontext, suppress
from itertools import islice

import pytest
import torch
import torch.distributed as dist
from state_support import Crash, Stateful, items, share_of, until, wrap
from torch.distributed import all_gather_object, all_reduce, barrier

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


def self_resuming_rank(job, rank):
    def launch(ending, logs=True, wrapper=list):
        dist.barrier()
        with suppress(Crash), paceline.connect(job) as worker:
            model, optimizer = wrap(worker, rank=rank, workers=2)
            batches = optimizer.steps(wrapper(share_of(rank)), resumes_itself=True)
            train(model, optimizer, batches if ending == "whole" else islice(batches, 1), logs)
            optimizer.ticket.wait()
            if ending == "crash":
                raise Crash

    for ending in "whole", "break", "crash":
        launch(ending)
    with pytest.raises(ValueError, match=r"earlier launch.* Reduce after the loop"):
        launch("whole")
    launch("break", wrapper=itertools.cycle)
    launch("whole", logs=False)
    launch("whole")


def rank_with_no_batch(job, rank):
    """Rank 1 comes once rank 0 has finished the pass, and waits for it in a collective."""
    group = dist.new_group([0, 1])
    with paceline.connect(job) as worker:
        model, optimizer = wrap(worker, rank=rank, workers=2)
        if rank:
            with worker.paused():
                until(lambda: dist.distributed_c10d._get_default_store().check(["called"]))
            with pytest.raises(ValueError, match="Reduce after the loop"):
                train(model, optimizer, optimizer.steps(items("one", 12)), logs=False)
            dist.all_reduce(torch.ones(1), group=group)
        else:
            loop = optimizer.steps(items("one", 12))
            train(model, optimizer, [next(loop)], logs=False)
            work = dist.all_reduce(torch.ones(1), group=group, async_op=True)
            dist.distributed_c10d._get_default_store().set("called", "")
            with worker.paused():
                work.wait()
            with pytest.raises(ValueError, match="Reduce after the loop"):
                next(loop)


def importing_rank(job, rank):
    """Only one rank gets a batch, so a call that was let through would never return."""
    with paceline.connect(job) as worker:
        model, optimizer = wrap(worker, rank=rank, workers=2)
        for batch in optimizer.steps(items("one", 12)):
            for call in all_reduce, lambda it: all_gather_object([0, 0], it), lambda _: barrier():
                with pytest.raises(ValueError, match="Reduce after the loop"):
                    call(torch.ones(1))
            train(model, optimizer, [batch], logs=False)
    barrier()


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


@pytest.mark.parametrize(
    "script", [resuming_rank, self_resuming_rank, rank_with_no_batch, importing_rank, trimmed_rank]
)
def test_collectives_that_may_not_pair_are_refused(job, tmp_path, script):
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap(in_group, [(script, job, tmp_path / "store", rank) for rank in range(2)], 1)
