"""`predict` refused the very file that `train` took, though it has the model's own decimal mark.
The file has decimal commas, prices such as 1.250, and a column of versions such as 3.14 that is
empty in the first 200 lines. Both commands need --decimal for it, and then take it.

With --pairs it has decimal points, and tags such as `3,5` beside `3.0`.
With --control the versions are there from the first line, or the tag is written `3`.
Promise: docs/training.md (Decimal marks)
"""

# Variants: --pairs

import random
import sys

from clicks import cli, ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    pick = random.Random(0).choice

    def row(i):
        if "--pairs" in sys.argv:
            tags = pick(["3" if control else "3.0", "3,5", "7,12"])
            return "\t".join([pick("01"), pick(["1.25", "2"]), tags])
        version = pick(["1.2", "3.14"]) if control or i > 300 else ""
        return ";".join([pick("01"), pick(["1.250", "2,5", "17", "12,75"]), version])

    header = "label\tprice\ttags" if "--pairs" in sys.argv else "label;price;version"
    path = folder / "day1.csv"
    path.write_text("".join(line + "\n" for line in [header, *map(row, range(600))]))
    mark = "--decimal=." if "--pairs" in sys.argv else "--decimal=,"
    if not refused(job, "--decimal", "train", path):
        return True
    ok(job, "train", path, "--batch", 50, mark)
    done = cli(job, "predict", path, mark)
    print(f"exit code {done.returncode}, {len(done.stdout.split())} scores.", done.stderr)
    return done.returncode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
