"""A loop that watches a bucket keeps its timeout when that stops answering (docs/data.md).
--control does not stall the server.
"""

import io
import math
import threading
import time

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from bucket import Relay, start_bucket
from verdict import conclude, on_patient_cluster, wait_until


def main(job, scratch, control):
    s3 = start_bucket(scratch)
    pq.write_table(pa.table({"id": range(100)}), body := io.BytesIO())
    s3.put_object(Bucket="ads", Key="clicks/1.parquet", Body=body.getvalue())
    rows = []

    def train():
        files = paceline.FilePass("clicks", "s3://ads/clicks", 50, wait=math.inf)
        with paceline.connect(job) as worker:
            try:
                for step, batch in worker.steps(files, timeout=2):
                    step.push().wait()
                    rows.extend(batch["id"])
            except paceline.Unavailable as error:
                print("the loop raised:", error)

    loop = threading.Thread(target=train, daemon=True)
    loop.start()
    wait_until(lambda: len(rows) == 100, "the first file is trained")
    if not control:
        Relay.before = staticmethod(lambda request: time.sleep(3600))
    time.sleep(5)
    with paceline.connect(job) as other:
        other.stop_job()
    loop.join(70)
    print("the loop", "still waits after 75 s" if loop.is_alive() else "has ended")
    return loop.is_alive()


if __name__ == "__main__":
    conclude(on_patient_cluster, main)
