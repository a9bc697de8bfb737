"""Writes data files, and trains passes over them."""

import gzip
import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from skips import skipping

import paceline


def write_table(path, ids, rows_a_group=100):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": ids, "other": ids}), path, row_group_size=rows_a_group)


def write_old(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)
    os.utime(path, (0, 0))


def lines(first, end):
    return "".join(f"{id}\n" for id in range(first, end)).encode()


def write(path, first, end):
    """In the format that its suffix names."""
    if path.suffix == ".parquet":
        write_table(path, np.arange(first, end), rows_a_group=10)
    else:
        write_old(path, (gzip.compress if path.suffix == ".gz" else bytes)(lines(first, end)))


def ids_of(batch):
    if isinstance(batch, list):
        return [int(line.split()[0]) for line in batch]
    return batch["id"].to_pylist()


def batches(cluster, *arguments, **options):
    with paceline.connect(cluster.job) as worker:
        loop = worker.steps(paceline.FilePass(*arguments, **options), timeout=60)
        return [batch for _, batch in skipping(loop)]


def trained(cluster, *arguments, **options):
    return [id for batch in batches(cluster, *arguments, **options) for id in ids_of(batch)]


def first_batch(cluster, *arguments, **options):
    with cluster.connect("first") as worker:
        step, batch = next(worker.steps(paceline.FilePass(*arguments, **options)))
        step.push()
    return ids_of(batch)


def events(cluster):
    """Those about passes."""
    said = json.loads(cluster.run("events", "--json"))["events"]
    return "\n".join(each["text"] for each in said if each["kind"] == "pass")


def warnings(cluster, name=None):
    """Those about passes, or about one."""
    start = "pass " if name is None else f"pass '{name}'"
    said = paceline.status(cluster.job)["warnings"]
    return "".join(each for each in said if each.startswith(start))
