"""A `key=value` folder whose value ends like an unfinished copy, such as `event=app.download`, is
skipped with all its rows, and nothing says so. With --control the values have a dash in place of
the dot.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    events = ["ad.view", "app.download", "form.incomplete", "video.partial"]
    if control:
        events = [event.replace(".", "-") for event in events]
    table = pa.table({"id": np.arange(400), "event": np.repeat(events, 100)})
    pq.write_to_dataset(table, scratch, partition_cols=["event"])
    assert pq.read_table(scratch).num_rows == 400
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        for step, batch in worker.steps(paceline.FilePass("clicks", scratch, batch=64)):
            step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
    counts = paceline.observe(job).read({"seen": np.arange(400)})["seen"].ravel()
    print(f"expected: the 400 rows that pyarrow reads from {events} are trained once")
    print(f"seen: {(counts == 0).sum()} never trained; warnings {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
