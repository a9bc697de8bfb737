"""A table of 40 numbers with no header, a flag first and its label last, is taken for Criteo's.
So the flag is trained as the label.

The control has 41 columns, and is refused.
Promise: docs/training.md (Formats): a table with no header may have any columns
"""
# Open: Criteo's table looks the same once its categories are encoded as numbers.

import random
import subprocess

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw = random.Random(1)
    with open(folder / "day.csv", "w") as file:
        for _ in range(300):
            cells = draw.choices("345", k=38 + control)
            print(draw.randrange(2), *cells, draw.randrange(2), sep=",", file=file)
    words = ["paceline", "train", folder / "day.csv", "--workers=1", "--batch=100", "--job", job]
    done = subprocess.run(words, capture_output=True, text=True)
    print(done.returncode, done.stderr[-150:])
    return done.returncode == 0


if __name__ == "__main__":
    conclude(on_cluster, main)
