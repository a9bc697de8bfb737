"""Writes data files, and trains passes over them."""

import os

import pyarrow as pa
import pyarrow.parquet as pq

import paceline


def write_table(path, ids, rows_a_group=100):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": ids, "other": ids}), path, row_group_size=rows_a_group)


def write_old(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    os.utime(path, (0, 0))


def ids_of(batch):
    if isinstance(batch, list):
        return [int(line.split()[0]) for line in batch]
    return batch["id"].to_pylist()


def batches(cluster, *arguments, **options):
    with paceline.connect(cluster.job) as worker:
        loop = worker.steps(paceline.FilePass(*arguments, **options), timeout=5)
        return [batch for _, batch in loop]


def trained(cluster, *arguments, **options):
    return [id for batch in batches(cluster, *arguments, **options) for id in ids_of(batch)]


def warnings(cluster):
    """Those about passes."""
    said = paceline.status(cluster.job)["warnings"]
    return "".join(each for each in said if each.startswith("pass "))
