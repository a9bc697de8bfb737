"""The good copy of a damaged archive is never trained, if new data has taken the archive's place.

latest.csv.gz is damaged in the middle, and set aside. A good copy is fetched under a name of its
own, and the next export overwrites latest.csv.gz. Nothing is named or set aside any more. In the
control the next export has another name.
"""

import gzip

import verdict
from counted_rows import is_broken, put, text, train


def main(job, folder, control):
    latest, good = folder / "latest.csv.gz", gzip.compress(text(range(3000, 9000)))
    put(folder / "first.csv.gz", gzip.compress(text(range(3000))))
    middle = len(good) // 2
    put(latest, good[:middle] + b"\xff" * 4 + good[middle + 4 :])
    train(job, folder)
    put(folder / "again.csv.gz", good)
    latest.unlink()
    put(folder / "next.csv.gz" if control else latest, gzip.compress(text(range(9000, 12000))))
    train(job, folder)
    train(job, folder)
    return is_broken(job, 12000)


verdict.conclude(verdict.on_cluster, main)
