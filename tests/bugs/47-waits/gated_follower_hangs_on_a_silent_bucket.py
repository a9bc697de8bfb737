"""While the bucket of its export is silent, a gated follower keeps its timeout, and can be closed
(docs/object-storage.md). With --control the bucket answers.
"""

import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import paceline

from bucket import HOST, Relay, start_bucket
from verdict import CONTROL, conclude


def ends_within(seconds, work):
    def run():
        try:
            work()
        except paceline.Error as error:
            print("  it raised:", error)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    thread.join(seconds)
    return not thread.is_alive()


def main():
    folder = Path(tempfile.mkdtemp())
    start_bucket(folder)
    with paceline.local_cluster(1, replicas=1) as job:
        worker = paceline.connect(job)
        ads = worker.sparse("ads", 4)
        for path in ("s3://ads/monday", "s3://ads/tuesday"):
            worker.assign({ads: ([7], np.random.rand(1, 4))})
            paceline.export(path, job)
        paceline.promote("s3://ads/monday", job)
        serving = paceline.follow(job, promoted=True)

        # Only this process's followers meet the fault, not the operator's command.
        if not CONTROL:
            Relay.before = staticmethod(lambda request: time.sleep(3600))
        direct = os.environ | {"AWS_ENDPOINT_URL": f"http://{HOST}:9000"}
        promote = ["paceline", "promote", "s3://ads/tuesday", "--job", job]
        subprocess.run(promote, env=direct, check=True)
        time.sleep(2)

        seconds = 40
        starts = ends_within(seconds, lambda: paceline.follow(job, promoted=True, timeout=3))
        print(f"expected: follow(timeout=3) ends within {seconds} s; seen: {starts}")
        closes = ends_within(seconds, serving.close)
        print(f"expected: close() ends within {seconds} s; seen: {closes}")
        return not (starts and closes)


if __name__ == "__main__":
    conclude(main)
