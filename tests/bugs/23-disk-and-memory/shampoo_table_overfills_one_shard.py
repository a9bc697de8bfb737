"""A dense table that would not fit is refused when it is declared. For Shampoo the check divides
the table's bytes evenly among the shards, but a last band of thin blocks has few weights and large
roots, and all of it goes to one shard. So a matrix of 129 rows is accepted, and one shard then
holds over four times its limit for tables, which is twice its server's whole memory. With --control
the matrix has 128 rows.
"""

import re
import subprocess
import tempfile
import time
from pathlib import Path

from verdict import CONTROL, conclude

MEMORY_MB = 100


def cli(*words):
    subprocess.run(["paceline", *words], check=True, capture_output=True)


def main(job):
    import numpy as np

    import paceline

    cli("up", "--job", job, "--shards", "16", "--replicas", "1", "--mode", "lockstep")
    cli("down", "--job", job)
    text, line = Path(f"{job}/job.toml").read_text(), f"memory_mb = {MEMORY_MB}"
    Path(f"{job}/job.toml").write_text(
        re.sub(r"memory_mb = \d+", line, text)
        if "memory_mb" in text
        else f"{text}\n[resources]\n{line}\n"
    )
    cli("up", "--job", job)
    rows, columns = 128 if CONTROL else 129, 128_000
    worker = paceline.connect(job)
    print(
        f"expected: a {rows} x {columns} matrix is refused, or no shard holds more than "
        f"{MEMORY_MB // 2} MB of tables"
    )
    try:
        table = worker.dense(
            "layer", rows * columns, shape=(rows, columns), optimizer=paceline.Shampoo()
        )
    except ValueError as refusal:
        print("seen:", refusal)
        return 0
    worker.begin(timeout=60).push({table: np.ones(rows * columns, np.float32)}).wait(timeout=60)
    time.sleep(2)
    events = subprocess.run(
        ["paceline", "events", "--job", job], check=True, capture_output=True, text=True
    ).stdout
    held = [int(mb) for mb in re.findall(r"holds (\d+) of the", events)]
    print(
        "seen: accepted.", *re.findall(r"shard \d+ holds.*", events) or ["No shard is nearly full."]
    )
    pids = [it["pid"] for it in paceline.status(job)["nodes"] if it["role"] == "replica"]
    print(
        "each server's peak memory in MB:",
        sorted(
            int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
            for pid in pids
        ),
    )
    return int(max(held, default=0) > MEMORY_MB // 2 * 9 // 8)


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, f"{folder}/job")
