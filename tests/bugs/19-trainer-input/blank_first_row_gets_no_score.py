"""A model has one feature, and the first row of a file with no header lacks its value. That row
gets no score, while later ones like it do. So the scores stand beside the wrong rows. With
--control it has a value. A blank line is refused, and `\\N` is an empty cell.

Kind: wrong answer
Promise: docs/training.md: `predict` "prints each row's chance of a click on a line of its own, in
  order".
"""

import random

from clicks import numbered, ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    pick = random.Random(0).choice
    known = [f"{pick('01')},{pick(['x', 'y', ''])}" for _ in range(600)]
    rows = ["y" if control else "\\N", "x", "\\N", "y"]
    for name, lines in ("day1.csv", known), ("day2.csv", rows), ("blank.csv", ["", "x"]):
        (folder / name).write_text("".join(line + "\n" for line in lines))
    ok(job, "train", folder / "day1.csv", *numbered(2), "--holdout", 0, "--batch", 50)
    scores = ok(job, "predict", folder / "day2.csv", "--columns=1").split()
    print(f"{len(rows)} rows, {len(scores)} scores")
    is_refused = refused(job, ":1: all cells", "predict", folder / "blank.csv", "--columns=1")
    return len(scores) != len(rows) or not is_refused


if __name__ == "__main__":
    conclude(on_cluster, main)
