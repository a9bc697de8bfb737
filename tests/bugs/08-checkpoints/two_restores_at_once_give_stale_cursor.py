"""The same `restore --replace` is run twice at once. One succeeds, but the other's upload of the
checkpoint's archive lands after the first's newer records and before its end. A worker then gets a
cursor that is older than the checkpoint's, and trains that data twice. It is a race, so this tries
up to 150 times, or for 100 s.
"""

import random
import subprocess
import tempfile
import time

import paceline

from verdict import CONTROL, conclude


def main():
    copies = 1 if CONTROL else 2
    # departed_kept=1 stands for a job from which over 1,000 names have departed.
    with (
        paceline.local_cluster(1, replicas=1, departed_kept=1) as job,
        tempfile.TemporaryDirectory() as folder,
    ):

        def visit(name, cursor=None):
            with paceline.connect(job, name=name, timeout=60) as worker:
                if cursor:
                    worker.begin().push(
                        {worker.sparse("t", dim=1): ([1], [1.0])}, cursor=cursor
                    ).wait(60)
                return worker.cursor

        def others():
            for n in range(3):
                visit(f"other{n}")

        visit("w", b"100")
        others()
        visit("w", b"200")  # "w" has been archived once, and has come back.
        paceline.checkpoint(f"{folder}/saved", job)
        end = time.monotonic() + (100 if copies == 2 else 30)
        for attempt in range(1, 151):  # noqa: B007  It is printed below.
            others()
            commands = []
            for _ in range(copies):
                commands.append(
                    subprocess.Popen(
                        ["paceline", "restore", f"{folder}/saved", "--replace", "--job", job],
                        stdout=subprocess.DEVNULL,
                        stderr=subprocess.DEVNULL,
                    )
                )
                time.sleep(random.random() * 0.03)
            codes = [each.wait(60) for each in commands]
            assert 0 in codes, codes
            cursor = visit("w")
            if cursor != b"200" or time.monotonic() > end:
                break
    print("expected: the checkpoint's cursor, b'200'")
    print(f"seen:     {cursor} at attempt {attempt}, after exit codes {codes}")
    return 0 if cursor == b"200" else 1


if __name__ == "__main__":
    conclude(main)
