"""What an increment and a shared checkpoint cost, after a small part of a large model has changed.

python benchmarks/increments.py [--rows 19000000] [--changed 0.05] [--dim 32] [--shards 8]

At the default size it needs about 10 GB of memory, and as much under TMPDIR.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

STEP_VALUES = 2_000_000
PROGRAM = Path(sys.executable).with_name("paceline")


def used_bytes(folder: Path) -> int:
    files = [path.stat() for path in folder.rglob("*") if path.is_file()]
    return sum({file.st_ino: file.st_size for file in files}.values())


def measure(name: str, job: str, folder: Path, *command: str) -> None:
    before, start = used_bytes(folder), time.monotonic()
    process = subprocess.Popen([PROGRAM, *command, f"--job={job}"], cwd=folder, stdout=sys.stderr)
    peak_kb = 0
    while process.poll() is None:  # Its resource usage would count this process's memory too.
        found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        peak_kb = int(found[1]) if found else peak_kb
        time.sleep(0.02)
    assert process.returncode == 0
    seconds, added = time.monotonic() - start, used_bytes(folder) - before
    print(f"{name}: {added / 1e6:.0f} MB, {seconds:.1f} s, {peak_kb / 1e3:.0f} MB of memory")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=19_000_000)
    parser.add_argument("--changed", type=float, default=0.05)
    parser.add_argument("--dim", type=int, default=32)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--exports-only", action="store_true")
    options = parser.parse_args()
    dim = options.dim
    random = np.random.default_rng(0)
    with (
        paceline.local_cluster(options.shards, replicas=1) as job,
        paceline.connect(job) as worker,
        tempfile.TemporaryDirectory() as scratch,
    ):
        folder = Path(scratch)
        worker.sparse("ads", dim, optimizer=paceline.RowWiseAdagrad(), init=paceline.Normal(0.01))

        def train(count: int) -> None:
            keys = random.choice(options.rows, count, replace=False)
            for some in np.array_split(keys, count * dim // STEP_VALUES + 1):
                worker.begin().push({"ads": (some, np.ones((len(some), dim), np.float32))}).wait()

        train(options.rows)
        measure("full export", job, folder, "export", "base")
        if not options.exports_only:
            measure("first checkpoint", job, folder, "checkpoint", "series", "--keep=2")
        train(int(options.rows * options.changed))
        measure("increment", job, folder, "export", "increment", "--since=base")
        if options.exports_only:
            return
        measure("next checkpoint", job, folder, "checkpoint", "series", "--keep=2")
        start = time.monotonic()
        paceline.load_export(folder / "base", folder / "increment")
        print(f"load_export of both: {time.monotonic() - start:.1f} s")


if __name__ == "__main__":
    main()
