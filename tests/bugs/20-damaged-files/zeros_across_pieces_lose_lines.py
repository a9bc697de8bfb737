"""A text file has a run of zeros, as a power cut or a stalled download leaves, which crosses the
border of two pieces. The pass sets it aside. A good copy is put back, and the warning goes, but the
lines from the border to the end of the zeros are never trained.
With --control the zeros lie within one piece.
"""

import numpy as np

import paceline

from verdict import conclude, need, on_cluster

LINES = 600_000
MIB = 1 << 20


def main(job, scratch, control):
    data = "".join(f"{row},some,fields\n" for row in range(LINES)).encode()
    begin = MIB if control else 7 * MIB // 2
    (path := scratch / "clicks.csv").write_bytes(data[:begin] + bytes(MIB) + data[begin + MIB :])

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", scratch, batch=8192)):
                rows = [int(line.split(",")[0]) for line in lines]
                step.push({seen: (rows, np.ones(len(rows)))})

    train()
    need(paceline.status(job)["warnings"], "the file is set aside")
    path.write_bytes(data)
    train()

    counts = paceline.observe(job).read({"seen": np.arange(LINES)})["seen"].ravel()
    print(f"expected: each of the {LINES} lines is trained once")
    print(f"seen: {(counts == 0).sum()} never trained, {(counts > 1).sum()} more than once")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
