"""How fresh a follower stays, and what it costs training, with 600 million weights under load.

python benchmarks/follower.py --followers 0|1 [--set step_seconds=0.5]

The load is follower.toml's. An observer notes each version as it is acknowledged, and a serving
thread notes when its reads first hold it. It needs about 25 GB of memory.
"""

import argparse
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import paceline

PROGRAM = Path(sys.executable).with_name("paceline")
SCENARIO = Path(__file__).with_name("follower.toml")
FILLED_AT_CLOCK, ROWS, KEYS_IN_REQUEST = 20, 22_000_000, 2000

Sightings = list[tuple[float, int]]


def observe(job: Path, table: str, done: threading.Event, seen: Sightings) -> None:
    observer = paceline.observe(job)
    while not done.wait(0.02):
        asked = time.monotonic()
        seen.append((asked, observer.read({table: [0]}).version))


def percentiles(seconds: list[float]) -> dict[str, float]:
    return {f"p{p}": round(float(np.percentile(seconds, p)) * 1000, 1) for p in (50, 99, 100)}


def serve(
    job: Path, followers: int, bench: subprocess.Popen[str], seconds: float
) -> dict[str, object]:
    start = time.monotonic()
    follower, *others = [paceline.follow(job) for _ in range(followers)]
    first_copy = time.monotonic() - start
    table = next(name for name in follower.latest().tables() if name.startswith("ads"))
    acknowledged: Sightings = []
    served: Sightings = []
    done = threading.Event()
    observer = threading.Thread(target=observe, args=(job, table, done, acknowledged))
    observer.start()
    random, requests, end = np.random.default_rng(0), [], time.monotonic() + seconds
    while time.monotonic() < end and bench.poll() is None:
        keys, asked = random.integers(ROWS, size=KEYS_IN_REQUEST), time.monotonic()
        version = follower.latest().read({table: keys}).version
        served.append((time.monotonic(), version))
        requests.append(time.monotonic() - asked)
        if asked > end - 5:
            done.set()
        time.sleep(0.005)
    done.set()
    observer.join()
    times, versions = np.array(served).T
    lags = [times[np.searchsorted(versions, version)] - at for at, version in acknowledged]

    bench.wait()
    model = follower.wait()
    with paceline.observe(job).snapshot() as snapshot:
        keys = snapshot.keys(table)
        assert np.array_equal(model.keys(table), keys)
        for some in np.array_split(keys, 50):
            assert np.array_equal(
                model.read({table: some})[table], snapshot.read({table: some})[table]
            )
    return {
        "weights": len(keys) * model.table(table).dim,
        "first_copy_seconds": round(first_copy / (1 + len(others)), 1),
        "lag_ms": percentiles(lags),
        "request_ms": percentiles(requests),
        "peak_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--followers", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], help="Changes the scenario")
    options = parser.parse_args()
    changes = [f"--set={each}" for each in options.set]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as folder:
        job = Path(folder, "job")
        up = ["--shards=8", "--durability=memory", "--checkpoint-every=0"]
        subprocess.run([PROGRAM, "up", "--job", job, *up], check=True, stdout=sys.stderr)
        nodes = [node["pid"] for node in paceline.status(job)["nodes"] if node.get("pid")]
        try:
            command = [str(PROGRAM), "bench", str(SCENARIO), f"--job={job}", "--json", *changes]
            bench = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            while (paceline.status(job).get("min_clock") or 0) < FILLED_AT_CLOCK:
                assert bench.poll() is None, bench.communicate()[0]
                time.sleep(0.3)
            figures = serve(job, options.followers, bench, 35) if options.followers else {}
            report = json.loads(bench.communicate()[0])
        finally:
            for pid in nodes:  # `down` would first write every replica to disk.
                os.kill(pid, signal.SIGKILL)
    kept = ("goodput", "steps_per_second", "violations", "acknowledgement_ms")
    print(json.dumps({name: report.get(name) for name in kept} | figures))


if __name__ == "__main__":
    main()
