"""The manual says "A worker holds about three pieces in memory". When several workers share
compressed text, each keeps an unpacked piece of every file that it left in the middle, so its
memory grows with the number of files until they are deleted. With --control one worker trains the
same files alone.
"""

import gzip
import os
import random
import subprocess
import sys

from verdict import conclude, on_cluster

FILES, PIECE_MB = 90, 15
WORKER = """
import sys
import paceline
def megabytes():
    return int(open("/proc/self/statm").read().split()[1]) * 4096 >> 20
with paceline.connect(sys.argv[1]) as worker:
    sizes = []
    for step, lines in worker.steps(paceline.FilePass("clicks", sys.argv[2], batch=5000)):
        step.push()
        sizes.append(megabytes())
    tenth = len(sizes) // 10
    print(max(sizes[:tenth]), max(sizes[-tenth:]))
"""


def main(job, scratch, control):
    rng = random.Random(0)
    text = "".join(f"{rng.getrandbits(480):0120x},{'0,' * 500}\n" for _ in range(33_000))
    packed = gzip.compress(text.encode())
    print(f"{FILES} files of {len(packed) / 2**20:.1f} MiB, or {len(text) >> 20} MiB unpacked")
    for index in range(FILES):
        own_lines = gzip.compress(f"{index}\n".encode() * 2)  # Equal files are trained once.
        (path := scratch / f"{index:03}.csv.gz").write_bytes(own_lines + packed)
        os.utime(path, (1e9 + index, 1e9 + index))
    command = [sys.executable, "-c", WORKER, job, str(scratch)]
    workers = [
        subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(1 if control else 2)
    ]
    try:
        sizes = [list(map(int, worker.communicate(timeout=110)[0].split())) for worker in workers]
    finally:
        for worker in workers:
            worker.kill()
    print(f"expected: memory stays level, with pieces of about {PIECE_MB} MB")
    print(f"seen: MB in each worker's first and last tenth of its steps: {sizes}")
    return max(late - early for early, late in sizes) > 10 * PIECE_MB


if __name__ == "__main__":
    conclude(on_cluster, main)
