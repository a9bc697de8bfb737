"""Any table of 40 columns with no header was taken for Criteo's. So words in its first columns were
refused.

The control has 41 columns.
Promise: docs/training.md (Formats): a table with no header may have any columns
"""

import random
import subprocess

from clicks import numbered

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw = random.Random(1)
    with open(folder / "day.csv", "w") as file:
        for _ in range(300):
            cells = draw.choices("abc", k=38 + control)
            print(draw.randrange(2), *cells, draw.randrange(2), sep=",", file=file)
    words = ["paceline", "train", folder / "day.csv", "--workers=1", "--batch=100", "--job", job]
    done = subprocess.run([*words, *numbered(40 + control)], capture_output=True, text=True)
    print(done.returncode, done.stderr[-150:])
    return done.returncode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
