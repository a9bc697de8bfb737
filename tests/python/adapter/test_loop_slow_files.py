"""What a loop over files was waiting for at its timeout goes on, and so can the loop."""

import time
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import torch

import paceline
import paceline.torch as pt


def slowly(table):
    time.sleep(1.3)
    return table["id"].to_pylist()


def test_a_loop_gets_past_a_transform_that_takes_longer_than_its_timeout(worker, tmp_path):
    pq.write_table(pa.table({"id": range(20)}), tmp_path / "a.parquet")
    model, seen = torch.nn.Linear(20, 1), set()
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    files = paceline.FilePass("p", tmp_path / "a.parquet", 10, transform=slowly)
    loop = optimizer.steps(files, timeout=1)
    for _ in range(40):
        with suppress(paceline.Unavailable):
            for ids in loop:
                model.weight[0, ids].sum().backward()
                optimizer.step()
                optimizer.zero_grad()
                seen.update(ids)
            break
    assert seen == set(range(20))
