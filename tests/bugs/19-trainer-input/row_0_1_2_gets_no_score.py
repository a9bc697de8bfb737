"""A model is trained on a table of small numbers with no header. A file to score begins with the
row `0,1,2`. `predict` took it for a header, and dropped it and every later row like it. With
--columns each row gets its score, and without it the file is refused.
With --pandas the files do have pandas' header `0,1,2`, which is refused.

Promise: docs/training.md: `predict` "prints each row's chance of a click on a line of its own, in
order"
"""

# Variants: --pandas

import random
import sys

from clicks import numbered, ok, refused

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

    day1, day2 = write("day1.csv", known), write("day2.csv", rows)
    if header:
        is_refused = refused(job, "--columns", "train", day1, "--label=0")
        return not (is_refused and refused(job, "Remove the line", "train", day1, *numbered(3)))
    ok(job, "train", day1, "--columns=label,a,b", "--holdout", 0, "--batch", 50)
    scores = ok(job, "predict", day2, "--columns=label,a,b").split()
    print(f"{len(rows)} rows, {len(scores)} scores")
    return len(scores) != len(rows) or not refused(job, "--columns", "predict", day2)


if __name__ == "__main__":
    conclude(on_cluster, main)
