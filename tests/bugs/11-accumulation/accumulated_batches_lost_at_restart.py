"""When a pass runs out while a PyTorch worker is accumulating, the job records those batches as
trained, though their gradient is only in the worker's .grad. If the worker is restarted while it
waits for the next file, they are never trained. With --control it is not restarted.
"""

import subprocess
import sys
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster

WORKER = """
import sys
import torch, paceline, paceline.torch as pt
model = torch.nn.Linear(120, 1, bias=False)  # Each training of a row adds 1 to its weight.
torch.nn.init.zeros_(model.weight)
with paceline.connect(sys.argv[1]) as worker:
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(sgd, model, worker, reduction="sum")
    files = paceline.FilePass("clicks", sys.argv[2], batch=10, wait=10)
    for index, batch in enumerate(optimizer.steps(files)):
        inputs = torch.nn.functional.one_hot(torch.tensor(batch["id"].to_pylist()), 120).float()
        (-model(inputs).sum()).backward()
        if index % 4 == 3:
            optimizer.step()
            optimizer.zero_grad()
    optimizer.step()  # What is left, if anything.
"""


def main(job, scratch, control):
    command = [sys.executable, "-c", WORKER, job, str(scratch)]
    pq.write_table(pa.table({"id": np.arange(60)}), scratch / "monday.parquet")
    process = subprocess.Popen(command)
    try:
        give_up = time.monotonic() + 60
        while sum(each["saved"] for each in paceline.status(job)["passes"]) < 40:
            assert time.monotonic() < give_up
            assert process.poll() is None
        time.sleep(1)
        print(f"status, of Monday's 60 rows: {paceline.status(job)['passes']}")
        if not control:
            process.terminate()
            process.wait()
            process = subprocess.Popen(command)
        pq.write_table(pa.table({"id": np.arange(60, 120)}), scratch / ".tuesday")
        (scratch / ".tuesday").rename(scratch / "tuesday.parquet")
        assert process.wait(60) == 0
    finally:
        process.kill()
    (table,) = (each["name"] for each in paceline.list_tables(job) if "weight" in each["name"])
    counts = paceline.observe(job).read({table: None})[table].ravel()
    print("expected: each of the 120 rows is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
