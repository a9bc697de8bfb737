"""In a batch that spans two Parquet files whose types pyarrow cannot promote, the second file's
values are forced into the first one's type with loss: a count of 5 becomes True, and a time loses
its hour. The same file's other rows come unchanged. With --control no batch spans both files.
"""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    day, time = datetime.date(2027, 1, 7), datetime.datetime(2027, 1, 8, 10, 30)
    old = pa.table({"id": [0, 1], "views": [True, False], "when": [day, day]})
    new = pa.table({"id": [2, 3, 4, 5], "views": [5, 5, 5, 5], "when": [time] * 4})
    pq.write_table(old, scratch / "1.parquet")
    pq.write_table(new, scratch / "2.parquet")
    rows = []
    with paceline.connect(job) as worker:
        for step, batch in worker.steps(paceline.FilePass("p", scratch, 2 if control else 4)):
            rows += batch.to_pylist()
            step.push()
    seen = [(row["views"], str(row["when"])) for row in rows if row["id"] >= 2]
    print(f"expected: each row of the second file is {(5, str(time))}\nseen: {seen}")
    return seen != [(5, str(time))] * 4


if __name__ == "__main__":
    conclude(on_cluster, main)
