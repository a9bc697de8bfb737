"""pandas writes True where pyarrow writes true, and ids as 12.0 once one is missing (--ids).
`predict` took the other spelling for a value that the model had never met.

The control scores the spelling that was trained.
Promise: docs/training.md (Formats)
"""
# Variants: --ids

import sys

from clicks import ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    def write(name, cells):
        rows = (f"{(n % 2) ^ (n % 7 == 0)},{cells[n % 2]}\n" for n in range(1000))
        (folder / name).write_text("label,ad\n" + "".join(rows))
        return folder / name

    ids = "--ids" in sys.argv
    day = write("day.csv", ["12", "13"] if ids else ["True", "False"])
    new = write("new.csv", ["12.0", "13.0"] if ids else ["true", "false"])
    ok(job, "train", day, "--workers=1", "--batch=32", *["--category=ad"] * ids)
    scores = [ok(job, "predict", it).split()[:2] for it in (day, day if control else new)]
    print(scores)
    return scores[0] != scores[1]


conclude(on_cluster, main)
