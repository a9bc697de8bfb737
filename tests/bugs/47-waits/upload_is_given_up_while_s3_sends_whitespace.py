"""An export succeeds though the bucket takes 80 s to complete it, and meanwhile sends only a space
every 5 s, as S3 may (docs/object-storage.md). With --control the completion takes 20 s.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from bucket import Relay, start_bucket
from verdict import CONTROL, conclude, need, wait_until

SECONDS = 20 if CONTROL else 80
completions = []


def complete_slowly(request):
    if request.command != "POST" or "uploadId" not in request.path:
        return False
    completions.append(time.monotonic())
    request.answer(200, [("Transfer-Encoding", "chunked")], b"")

    def send(data):
        request.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))

    send(b'<?xml version="1.0" encoding="UTF-8"?>\n')
    for _ in range(SECONDS // 5):
        time.sleep(5)
        send(b" ")
    send(request.ask()[2].split(b"?>")[-1])
    send(b"")
    return True


def main():
    start_bucket(Path(tempfile.mkdtemp()))
    Relay.before = staticmethod(complete_slowly)
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        rows = 100_000  # More than one part.
        worker.assign({worker.sparse("ads", 16): (np.arange(rows), np.ones((rows, 16)))})
        export = subprocess.Popen(["paceline", "export", "s3://ads/model", "--job", job])
        wait_until(lambda: len(completions) > 1 or export.poll() is not None, "it did not end", 200)
        need(completions, "the upload had one part")
        if len(completions) > 1:
            print(f"seen: the client hung up after {completions[1] - completions[0]:.0f} s")
            export.kill()
        print(f"expected: the export succeeds after {SECONDS} s; seen: exit code {export.wait()}")
        return export.returncode != 0


if __name__ == "__main__":
    conclude(main)
