"""`predict` scored a row with the other decimal mark by what its neighbours showed.

The model has decimal points. A row whose price is `1,5` scored as 1.5 alone, and as the list 1|5
beside a row with `2.5`. Both are refused until --decimal says which is meant. With --control the
other row has `2`.

Promise: docs/training.md (Decimal marks)
"""

import random

from clicks import ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    pick = random.Random(0).choice

    def write(*rows):
        (folder / "f.tsv").write_text("".join(row + "\n" for row in ["click\tprice", *rows]))
        return folder / "f.tsv"

    rows = [pick(["1\t1.5", "0\t1", "0\t5", "0\t2.5"]) for _ in range(2000)]
    ok(job, "train", write(*rows), "--batch", 20)
    scores = set()
    for rows in ["0\t1,5"], ["0\t1,5", "0\t2" if control else "0\t2.5"]:
        if not refused(job, "--decimal", "predict", write(*rows)):
            return True
        scores.add(ok(job, "predict", write(*rows), "--decimal=,").split()[0])
    return scores != set(ok(job, "predict", write("0\t1.5")).split())


if __name__ == "__main__":
    conclude(on_cluster, main)
