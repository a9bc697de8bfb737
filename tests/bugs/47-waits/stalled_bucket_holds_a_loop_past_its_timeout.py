"""A bucket that stops answering holds a loop for ten minutes, whatever its timeout, and in silence.

A loop with timeout=2 and wait=math.inf watches a folder in S3. The server then stalls, as behind a
cut link. The loop neither raises Unavailable nor logs what it waits for, and stop_job() does not
end it. It is still there after 75 s. Each request takes botocore's 60 s ten times over, where the
manual says that the attempts ride out about 30 s. --control does not stall the server.
"""

# Open: the loop's own thread lists the bucket.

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
