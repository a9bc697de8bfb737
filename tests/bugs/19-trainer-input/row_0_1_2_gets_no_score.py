"""A model is trained on a table of small numbers with no header. A file to score begins with the
row `0,1,2`. `predict` takes it for a header, and drops it and every later row like it, with exit
code 0 and no warning. So the scores stand beside the wrong rows.
With --pandas the files do have pandas' header `0,1,2`, the one that `predict`'s errors advise.
Rows that equal it are dropped by `predict`, and by `train` too.

Promise: docs/training.md: `predict` "prints each row's chance of a click on a line of its own, in
order", and a line that "looks like another header" is refused.
Kind: wrong answer
"""

# Open: nothing in a file tells such a row from the header that pandas writes.
# Variants: --pandas

import random
import sys

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    pick = random.Random(0).choice
    header = ["0,1,2"] if "--pandas" in sys.argv else []
    known = [f"{pick('01')},{pick('123')},{pick('234')}" for _ in range(600)]
    odd = "0,1,3" if control else "0,1,2"
    rows = [odd, "1,3,4", odd, "0,2,3"]

    def write(name, lines):
        (folder / name).write_text("".join(line + "\n" for line in header + lines))
        return folder / name

    options = "--label", 0, "--holdout", 0, "--batch", 50
    print("of 600 rows:", ok(job, "train", write("day1.csv", known), *options).strip())
    done = cli(job, "predict", write("day2.csv", rows))
    scores = done.stdout.split()
    print(f"{len(rows)} rows, {len(scores)} scores, exit code {done.returncode}.", done.stderr)
    return done.returncode == 0 and len(scores) != len(rows)


if __name__ == "__main__":
    conclude(on_cluster, main)
