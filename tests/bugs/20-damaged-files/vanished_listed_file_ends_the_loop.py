"""When `FilePass` is given a list of files and one of them vanishes, the loop raises "there is no
file or folder". The file is not set aside, and the good files after it are not trained, also after
a restart. With --control the pass is given their folder.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    paths = [scratch / f"hour{hour}.parquet" for hour in range(8)]
    for hour, path in enumerate(paths):
        pq.write_table(pa.table({"id": np.arange(hour * 1000, (hour + 1) * 1000)}), path)
    clicks, error = paceline.FilePass("clicks", scratch if control else paths, batch=100), None
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        try:
            for step, batch in worker.steps(clicks):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
                paths[4].unlink(missing_ok=True)
        except paceline.InvalidArgument as raised:
            error = raised
    counts = paceline.observe(job).read({"seen": np.arange(8000)})["seen"].reshape(8, 1000)
    print("expected: hour4 is set aside, and the 7000 rows of the other files are trained")
    print(f"seen: rows by file {counts.sum(1).astype(int).tolist()}, error: {error}")
    return bool((np.delete(counts, 4, 0) != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
