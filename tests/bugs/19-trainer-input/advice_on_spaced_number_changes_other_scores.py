"""A column of amounts first shows a space in the file to score: `120 500`. `predict` said to pass
--number, which drops the weights that whole numbers have as ids, so all other scores changed.

The control writes 120500.
Promise: docs/training.md (Scoring new files): a table is read as the last training file was
"""

import re

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    def write(name, rows):
        (folder / name).write_text("label;price\n" + "\n".join(rows) + "\n")
        return folder / name

    rows = [f"{(n % 2) ^ (n % 7 == 0)};{570 + n % 2}" for n in range(800)]
    ok(job, "train", write("day.csv", rows), "--workers=1", "--batch=32")
    expected = ok(job, "predict", write("two.csv", rows[:2])).split()
    new = write("three.csv", [*rows[:2], "0;120500" if control else "0;120 500"])
    done = cli(job, "predict", new)
    if advice := re.search(r'(--\w+) "price" for numbers', done.stderr):
        print(done.stderr)
        done = cli(job, "predict", new, f"{advice[1]}=price")
    print(expected, done.stdout.split()[:2])
    return done.stdout.split()[:2] != expected


conclude(on_cluster, main)
