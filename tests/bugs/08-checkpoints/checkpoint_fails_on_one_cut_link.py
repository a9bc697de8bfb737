"""The operator's machine cannot reach one of three server hosts, and the job itself is healthy.
With 24 shards, every `paceline checkpoint` (and `export`) fails after minutes, though each shard
has two replicas that answer: it waits 10 s for the silent source shard by shard, and meanwhile the
images that it has pinned expire. It takes up to four minutes.
"""

import subprocess
import sys
import time

from rig import CLI, Rig
from verdict import conclude


def main():
    r = Rig(servers=3, machines=1, init="--shards 24")
    code = (
        "import paceline, numpy as np; w = paceline.connect('workers', timeout=60); "
        "w.begin().push({w.dense('t', size=1000): np.ones(1000)}).wait(60); w.close()"
    )
    subprocess.run(
        ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", code], check=True, timeout=150
    )
    if "--control" not in sys.argv:
        r.cut(["op"], ["s1"])
    began = time.monotonic()
    done = subprocess.run(
        [
            "nsenter",
            "--net=/run/netns/op",
            CLI,
            "checkpoint",
            "saved",
            "--job",
            "job",
            "--timeout",
            "300",
        ],
        capture_output=True,
        text=True,
        timeout=500,
    )
    took = time.monotonic() - began
    subprocess.run(
        ["nsenter", "--net=/run/netns/m0", sys.executable, "-c", code], check=True, timeout=150
    )  # The job is well.
    print("expected: a checkpoint, from the replicas that answer")
    print(f"seen:     exit code {done.returncode} after {took:.0f} s\n{done.stdout}{done.stderr}")
    return 1 if done.returncode else 0


if __name__ == "__main__":
    conclude(main)
