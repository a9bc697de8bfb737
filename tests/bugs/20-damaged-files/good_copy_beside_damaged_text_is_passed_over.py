"""A good copy that is fetched beside damaged text is never trained, and never named.

day1.csv has a bad byte, and is set aside whole. The user runs wget again, which writes day1.csv.1,
trains, and then retires and deletes the bad file. In the control the copy is named day1-again.csv.
"""

# Open: expected to fail.

import paceline

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    good = text(range(5000))
    put(folder / "day0.csv", text(range(5000, 5100)))
    put(folder / "day1.csv", good[:50000] + b"\xff" + good[50001:])
    train(job, folder)
    put(folder / ("day1-again.csv" if control else "day1.csv.1"), good)
    train(job, folder)
    paceline.retire("clicks", "day1.csv", job=job)
    (folder / "day1.csv").unlink()
    train(job, folder)
    return is_broken(job, 5100)


verdict.conclude(verdict.on_cluster, main)
