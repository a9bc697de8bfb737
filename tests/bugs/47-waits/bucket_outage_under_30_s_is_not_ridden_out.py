"""Six exports each ride out a bucket that answers 503 for 27 s (docs/object-storage.md). With
--control the outage takes 12 s.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import paceline

from bucket import Relay, start_bucket
from verdict import CONTROL, conclude

SECONDS = 12 if CONTROL else 27
first_tries = {}


def be_busy(request):
    """Each export's outage begins with its first request, which is a listing."""
    if "list-type" not in request.path:
        return False
    if time.monotonic() > first_tries.setdefault(request.path, time.monotonic()) + SECONDS:
        return False
    request.answer(503, [("Content-Length", "0")], b"")
    return True


def main():
    folder = Path(tempfile.mkdtemp())
    start_bucket(folder)
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        worker.assign({worker.sparse("ads", 1): ([7], [[1]])})
        paceline.checkpoint(folder / "saved", job)
    Relay.before = staticmethod(be_busy)
    exports = [
        subprocess.Popen(["paceline", "export", f"s3://ads/model{i}", "--from", folder / "saved"])
        for i in range(6)
    ]
    codes = [it.wait() for it in exports]
    print(f"expected: all ride out {SECONDS} s; seen: exit codes {codes}")
    return any(codes)


if __name__ == "__main__":
    conclude(main)
