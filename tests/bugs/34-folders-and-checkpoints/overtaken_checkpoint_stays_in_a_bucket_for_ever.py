"""A `checkpoint s3://ads/series --keep 1` is slow, since the bucket holds up one of its uploads.
The next one from cron overtakes it, and takes it for a killed one: it removes its claim and its
files. The slow upload then arrives, and its command fails and leaves that shard behind. With no
claim beside it, the folder now counts as a damaged checkpoint. `checkpoints` lists it as one, and
no rotation ever removes it. With --control the slow command is killed, and the series clears up.
"""

# Open: a late upload has no claim.

import subprocess
import tempfile
import threading
from pathlib import Path

import numpy as np

import paceline

from bucket import Relay, start_bucket
from verdict import CONTROL, conclude, need


def main():
    bucket = start_bucket(Path(tempfile.mkdtemp()))
    held, go_on = threading.Event(), threading.Event()

    def hold_one_shard(request):
        if request.command == "PUT" and request.path.endswith("000002/shard-0001"):
            held.set()
            go_on.wait()
            return CONTROL
        return False

    Relay.before = staticmethod(hold_one_shard)
    series = "s3://ads/series"
    with paceline.local_cluster(2, replicas=1) as job, paceline.connect(job) as worker:
        worker.assign({worker.sparse("ads", 4): (np.arange(100), np.ones((100, 4)))})
        command = ["paceline", "checkpoint", series, "--keep", "1", "--job", job]
        subprocess.run(command, check=True)
        slow = subprocess.Popen(command)
        need(held.wait(60), "no upload was held")
        if CONTROL:
            slow.kill()
        subprocess.run(command)
        go_on.set()
        print("the slow command's exit code:", slow.wait())
        for _ in range(3):
            subprocess.run(command, check=True)
        listed = paceline.list_checkpoints(series)
        objects = [it["Key"] for it in bucket.list_objects_v2(Bucket="ads")["Contents"]]
        print("expected: one whole checkpoint; seen:", *listed, objects, sep="\n  ")
        return len(listed) != 1


if __name__ == "__main__":
    conclude(main)
