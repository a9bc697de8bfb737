"""If a link such as `current` points at a `day=2` folder and sorts before it, the pass reads that
partition through the link, and its rows come with a null `day`. With --control the link is named
`latest`, which sorts after it.
"""

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    table = pa.table({"id": range(6), "day": [1, 1, 1, 2, 2, 2]})
    pq.write_to_dataset(table, scratch, partition_cols=["day"])
    (scratch / ("latest" if control else "current")).symlink_to("day=2")
    rows = []
    with paceline.connect(job) as worker:
        for step, batch in worker.steps(paceline.FilePass("p", scratch, 6, columns=["id", "day"])):
            rows += batch.to_pylist()
            step.push()
    days = [row["day"] for row in sorted(rows, key=lambda row: row["id"])]
    print(f"expected: days {table['day'].to_pylist()}\nseen:     days {days}")
    return days != table["day"].to_pylist()


if __name__ == "__main__":
    conclude(on_cluster, main)
