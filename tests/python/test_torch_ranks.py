"""Habits of torch.distributed that would hang or train examples twice are refused."""

import multiprocessing
import os
import sys
import types

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.utils.data import DataLoader, DistributedSampler
from torch_support import lockstep_job, sgd  # noqa: F401

import paceline
import paceline.torch as pt


def rank_of_two(job, store, rank):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=2)
    model, data = nn.Linear(1, 1), torch.ones(4, 1)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd(model), model, worker)

        def train(batches, logs, group=None):
            dist.barrier()
            for _ in optimizer.steps(batches):
                model(data).sum().backward()
                optimizer.step()
                optimizer.zero_grad()
                if logs:
                    dist.all_reduce(torch.ones(1), group=group)

        train(paceline.Pass("quiet", 5, 1), logs=False)
        train(DataLoader(data), logs=True)
        sys.modules["lightning"] = types.ModuleType("lightning")
        train(DataLoader(data, sampler=DistributedSampler(data)), logs=True)
        with pytest.raises(ValueError, match="DistributedSampler"):
            train(DataLoader(data), logs=False)
        both, alone = dist.new_group([0, 1]), [dist.new_group([each]) for each in range(2)]
        train(paceline.Pass("alone", 5, 1), logs=True, group=alone[rank])
        if rank == 0:
            train(paceline.Pass("helped", 3, 1), logs=True, group=both)
            dist.all_reduce(torch.zeros(1), group=both)
        else:  # It takes no batches, and only helps with each of the other's.
            with worker.paused():
                dist.barrier()
                goes_on = torch.ones(1)
                while goes_on:
                    dist.all_reduce(goes_on.zero_(), group=both)
        with pytest.raises(ValueError, match="all_reduce"):
            train(paceline.Pass("logged in a group", 5, 1), logs=True, group=both)
        with pytest.raises(ValueError, match="all_reduce"):
            train(paceline.Pass("logged", 5, 1), logs=True)
    dist.destroy_process_group()


def test_a_collective_in_a_pass_and_a_loader_that_lightning_cannot_shard(job, tmp_path):
    arguments = [(job, tmp_path / "store", rank) for rank in range(2)]
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        pool.starmap_async(rank_of_two, arguments, chunksize=1).get(120)
