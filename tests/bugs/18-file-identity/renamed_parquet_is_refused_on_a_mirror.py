"""Parquet that is renamed to train all of it is set aside again by a worker with its own mirror.

Each host has its own copy of the data folder, kept as `rsync -a` does. A file is written again with
more rows and set aside. The user renames it, as the message says. Host 1 begins it, and host 2 goes
on. In the control host 1 goes on. With `--other-first`, host 2 is the first to list the new name.
"""

# Variants: --other-first

import shutil
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def train(job, folder, steps=None):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=200))
        try:
            for number, (step, batch) in enumerate(loop):
                if number == steps:
                    break
                ids = batch["ad"].to_numpy()
                step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
        except ValueError as error:
            print(error)


def main(job, folder, control):
    hosts = folder / "host1", folder / "host2"
    for host in hosts:
        host.mkdir()
    for rows in 1000, 9000:
        pq.write_table(pa.table({"ad": np.arange(rows)}), hosts[0] / "a.parquet")
        shutil.copy2(hosts[0] / "a.parquet", hosts[1])
        train(job, hosts[0])
    for host in hosts:
        (host / "a.parquet").rename(host / "b.parquet")
    if "--other-first" in sys.argv:
        train(job, hosts[1])
    train(job, hosts[0], steps=3)
    train(job, hosts[0 if control else 1])
    for host in hosts:
        train(job, host)
    counts = paceline.observe(job).read({"seen": np.arange(1000, 9000)})["seen"].ravel()
    print("new rows by the times that they were trained:", np.bincount(counts.astype(int)))
    return (counts != 1).any()


verdict.conclude(verdict.on_cluster, main)
