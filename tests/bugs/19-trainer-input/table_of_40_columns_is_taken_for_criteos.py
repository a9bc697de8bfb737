"""Any table of 40 columns with no header was taken for Criteo's. So words in its first columns were
refused, and a flag in the first was trained as the label, though the last could be it (--last).

The control has 41 columns.
Promise: docs/training.md (Formats): a table with no header may have any columns
"""
# Variants: --last

import random
import subprocess
import sys

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw, last = random.Random(1), "--last" in sys.argv
    with open(folder / "day.csv", "w") as file:
        for _ in range(300):
            cells = draw.choices("345" if last else "abc", k=38 + control)
            print(draw.randrange(2), *cells, draw.randrange(2), sep=",", file=file)
    words = ["paceline", "train", folder / "day.csv", "--workers=1", "--batch=100", "--job", job]
    done = subprocess.run(words + ["--label=0"] * (not last), capture_output=True, text=True)
    print(done.returncode, done.stderr[-150:])
    return (done.returncode == 0) == last


if __name__ == "__main__":
    conclude(on_cluster, main)
