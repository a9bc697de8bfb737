"""assign(timeout=1) waits for ever if it names a table whose loader was killed half way.

The worker has not used that table before. A read of it with timeout=1, which is the control, raises
Unavailable.

Kind: hang
Needs: ordinary fault
Promise: L76, docs/python.md (Errors and waits): Unavailable comes when "a timeout= passed".
Cause: python/paceline/_table.py, Request.of_updates looks the tables up with no timeout, and
  Worker.assign cannot give one.
"""

import subprocess
import sys
import threading

import paceline

from verdict import CONTROL, conclude, need

LOADER = """
import os, sys, paceline
def pieces():
    yield [1], [[1.0]]
    os.kill(os.getpid(), 9)
paceline.connect(sys.argv[1]).sparse("words", 1, values=pieces())
"""


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        need(
            subprocess.run([sys.executable, "-c", LOADER, job]).returncode == -9,
            "the loader is killed",
        )
        worker = paceline.connect(job)

        def call():
            try:
                if CONTROL:
                    paceline.observe(job).read({"words": [1]}, timeout=1)
                else:
                    worker.assign({"words": ([1], [[2.0]])}, timeout=1)
            except paceline.Error as error:
                print(type(error).__name__, error)

        thread = threading.Thread(target=call, daemon=True)
        thread.start()
        thread.join(12)
        hangs = thread.is_alive()
        print("still waiting after 12 s:", hangs)
        return hangs


if __name__ == "__main__":
    conclude(main)
