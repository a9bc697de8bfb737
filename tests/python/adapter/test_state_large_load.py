"""A load that is too large for one assignment still comes whole."""

from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import torch
from torch import nn

import paceline
import paceline.torch as pt


def test_no_version_has_part_of_a_large_load(job, worker):
    rows, dim = 2**12 + 2**7, 2**14  # Four such tables are just over 1 GiB.
    model = pt.convert(nn.ModuleList(nn.Embedding(rows, dim, device="meta") for _ in range(4)))
    for table in model:
        nn.init.zeros_(table.weight)
    names = [name for name, _ in model.named_parameters()]
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker, run="load")

    def load():
        with optimizer.editing("load"):
            model.load_state_dict(dict.fromkeys(names, torch.full((1, 1), 2.0).expand(rows, dim)))

    def look():
        with observer.snapshot() as snapshot:
            read = snapshot.read({name: [0, rows - 1] for name in names})
        return frozenset(np.unique(list(read.values())).tolist())

    with paceline.observe(job) as observer, ThreadPoolExecutor(1) as pool:
        seen, loading = {look()}, pool.submit(load)
        while not wait([loading], timeout=0.02).done:
            seen.add(look())
        loading.result()
        assert seen | {look()} == {frozenset([0]), frozenset([2])}
    for _ in optimizer.steps(range(1)):
        assert model[3](torch.tensor([5])).unique().tolist() == [2]
        optimizer.skip()
