"""A sparse row costs its weights and state plus about 17 bytes, and room for a push's new rows is
set aside. But a row of a little over 32 KiB, such as dim 4,096 under Adagrad, takes a whole 64 KiB
page, while a push is admitted by the row's own size. So the table costs twice what the manual says,
one push takes the shard far past its limit, and the job cannot roll back to its own checkpoint.
With --control the rows have dim 4,000.
"""

import re
import subprocess
import tempfile
from pathlib import Path

from verdict import CONTROL, conclude

LIMIT_MB = 100


def main(folder, job):
    import numpy as np

    import paceline

    def cli(*words):
        return subprocess.run(["paceline", *words, "--job", job], check=True, capture_output=True)

    cli("up", "--shards", "1", "--mode", "lockstep")
    cli("down")
    text, line = Path(f"{job}/job.toml").read_text(), f"memory_mb = {2 * LIMIT_MB}"
    Path(f"{job}/job.toml").write_text(
        re.sub(r"memory_mb = \d+", line, text)
        if "memory_mb" in text
        else f"{text}\n[resources]\n{line}\n"
    )
    cli("up")
    dim, keys = 4000 if CONTROL else 4096, 1000
    worker = paceline.connect(job)
    table = worker.sparse("tokens", dim=dim, optimizer=paceline.Adagrad())
    try:
        for first in range(0, 10 * keys, keys):
            worker.begin(timeout=30).push(
                {table: (np.arange(first, first + keys), np.ones((keys, dim)))}
            ).wait(timeout=30)
        return 2
    except paceline.PushRefused:
        worker.close()
    (listed,) = paceline.list_tables(job)
    each, promised = listed["bytes"] // listed["rows"], 2 * 4 * dim + 17
    print(
        f"expected: about {promised} bytes a row, about {LIMIT_MB} MB at most, and a "
        "rollback to the job's own checkpoint"
    )
    print(f"seen: {each} bytes a row, {listed['bytes'] >> 20} MB")
    paceline.checkpoint(f"{folder}/saved", job)
    try:
        paceline.restore(f"{folder}/saved", job, replace=True)
        print("the rollback worked")
    except ValueError as refusal:
        print("the rollback was refused:", refusal)
        return 1
    return int(listed["bytes"] >> 20 > LIMIT_MB * 9 // 8)


if __name__ == "__main__":
    folder = tempfile.mkdtemp()
    conclude(main, folder, f"{folder}/job")
