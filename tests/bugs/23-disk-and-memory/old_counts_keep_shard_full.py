"""With `min_count` and `expire_after=N`, a waiting key's count is forgotten after N to 2N clocks,
and workers that catch PushRefused get past a full shard. But counts are freed only when a key with
no row is applied, and a full shard refuses just those pushes. So a shard that counts have filled
refuses every new key for good, though the job trains on for many times 2N clocks. With --control
the table has no `min_count`, so the same keys fill the shard with rows.
"""

import re
import subprocess
import tempfile
from pathlib import Path

from verdict import CONTROL, conclude

N = 100


def cli(*words):
    subprocess.run(["paceline", *words], check=True, capture_output=True)


def main(job):
    import numpy as np

    import paceline

    cli("up", "--job", job, "--shards", "1", "--mode", "lockstep")
    cli("down", "--job", job)
    text = Path(f"{job}/job.toml").read_text()
    text = (
        re.sub(r"memory_mb = \d+", "memory_mb = 64", text)
        if "memory_mb" in text
        else text + "\n[resources]\nmemory_mb = 64\n"
    )
    Path(f"{job}/job.toml").write_text(text)
    cli("up", "--job", job)
    worker = paceline.connect(job, name="w")
    table = worker.sparse("ids", dim=1, expire_after=N, min_count=0 if CONTROL else 3)
    bias = worker.dense("bias", size=1)

    def push(updates):
        try:
            worker.begin(timeout=20).push(updates).wait(timeout=20)
            return True
        except paceline.PushRefused:
            return False

    def fresh(n):
        return {table: (np.arange(n * 40_000, (n + 1) * 40_000), np.ones(40_000))}

    def held():
        return next(it["bytes"] >> 20 for it in paceline.list_tables(job) if it["name"] == "ids")

    filled = next((n for n in range(N) if not push(fresh(n))), None)
    if filled is None:
        return 2
    print(f"the shard was full after {filled} steps of new ids: the table holds {held()} MB")
    refused = next((n for n in range(5 * N) if push(fresh(1000 + n))), 5 * N)
    print(f"expected: past it within {2 * N + 2} refused steps; seen: {refused} of {5 * N} refused")
    if not all(push({bias: [1]}) for _ in range(10 * N)):
        return 2
    megabytes, taken = held(), push(fresh(2000))
    print(
        f"expected: room again after {10 * N} more trained clocks; seen: {megabytes} MB "
        "held, and new ids are",
        "taken" if taken else "refused",
    )
    return 0 if taken and refused < 5 * N else 1


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, f"{folder}/job")
