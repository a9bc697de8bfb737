"""`predict` scores a row with the other decimal mark by what its neighbours show.

The model has decimal points. A row whose price is `1,5` scores as 1.5 alone, and as the list 1|5
beside a row with `2.5`. Both runs exit 0. With --control the other row has `2`.

Kind: wrong answer
Promise: no score depends on another row
Cause: a file that shows both marks falls to the usual one, so OutvotesModel is false.
"""
# Open: wrong answer.

import random

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    pick = random.Random(0).choice

    def write(*rows):
        (folder / "f.tsv").write_text("".join(row + "\n" for row in ["click\tprice", *rows]))
        return folder / "f.tsv"

    rows = [pick(["1\t1.5", "0\t1", "0\t5", "0\t2.5"]) for _ in range(2000)]
    ok(job, "train", write(*rows), "--batch", 20)
    alone = cli(job, "predict", write("0\t1,5"))
    beside = cli(job, "predict", write("0\t1,5", "0\t2" if control else "0\t2.5"))
    print("alone", alone.stdout.split(), "beside", beside.stdout.split(), beside.stderr)
    if alone.returncode or beside.returncode:
        return False
    return alone.stdout.split()[0] != beside.stdout.split()[0]


if __name__ == "__main__":
    conclude(on_cluster, main)
