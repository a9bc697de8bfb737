"""A model has one feature and no header. A file to score has a blank line and then the header
`city`. `predict` refuses it without the blank line (--control). With it, it prints two scores too
many, with exit code 0, so each stands beside the wrong row.

Kind: wrong answer
Promise: docs/training.md: a table has a header with the model's columns, or needs --columns.
"""

import random

from clicks import cli, numbered, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    pick = random.Random(0).choice
    known = [f"{pick('01')},{pick(['rome', 'oslo'])}" for _ in range(600)]
    lines = [""] * (not control) + ["city", "rome", "oslo", "rome"]
    for name, text in ("day1.csv", known), ("day2.csv", lines):
        (folder / name).write_text("".join(line + "\n" for line in text))
    ok(job, "train", folder / "day1.csv", *numbered(2), "--holdout", 0, "--batch", 50)
    done = cli(job, "predict", folder / "day2.csv")
    scores = done.stdout.split()
    print(f"3 rows, {len(scores)} scores, exit code {done.returncode}.", done.stderr)
    return done.returncode == 0 and len(scores) != 3


if __name__ == "__main__":
    conclude(on_cluster, main)
