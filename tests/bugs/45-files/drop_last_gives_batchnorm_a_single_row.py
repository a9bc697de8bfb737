"""With drop_last=True, a model with BatchNorm fails on a batch of one row, at each launch.

Two files of 129 rows have a time that the script does not use, in US/Eastern and America/New_York,
which are one zone. With --zones they are in UTC and Europe/Berlin. With --control the names match.

Kind: needless error
Needs: plain use
Promise: 0.8.0's docs/data.md: drop_last "skips the examples that do not fill a batch".
  docs/data-sources.md: types may differ if no hour changes.
Cause: _zone_of (python/paceline/_files/parquet.py) compares names and not hours, and
  FileFeed._hands_out now gives the short batch.
"""
# Open: needless error.

# Variants: --zones
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch

import paceline

import verdict


def main(job, folder, control):
    zones = (
        ["UTC", "Europe/Berlin"] if "--zones" in sys.argv else ["US/Eastern", "America/New_York"]
    )
    for number, zone in enumerate(zones[:1] * 2 if control else zones):
        at = pa.array([10**15] * 129, pa.timestamp("us", zone))
        table = pa.table({"x": np.arange(129.0) + 1000 * number, "at": at})
        pq.write_table(table, folder / f"{number}.parquet")
    norm = torch.nn.BatchNorm1d(1)
    for launch in range(2):
        try:
            with paceline.connect(job) as worker:
                total = worker.dense("total", 1)
                for step, batch in worker.steps(paceline.FilePass("p", folder, 64, drop_last=True)):
                    rows = torch.tensor(batch["x"].to_pylist())[:, None]
                    step.push({total: [norm(rows).square().mean().item()]})
            return False
        except ValueError as error:
            print(f"launch {launch}: {error}")
    return True


verdict.conclude(verdict.on_cluster, main)
