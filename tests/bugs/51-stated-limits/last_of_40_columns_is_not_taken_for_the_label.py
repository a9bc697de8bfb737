"""A table of 40 numbers with no header, a flag first and its label last, was taken for Criteo's.
So the flag was trained as the label. It is refused until --columns names its columns.

The control has 41 columns.
Promise: docs/training.md (Formats)
"""

import random

from clicks import numbered, ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw = random.Random(1)
    with open(folder / "day.csv", "w") as file:
        for _ in range(300):
            cells = draw.choices("345", k=38 + control)
            print(draw.randrange(2), *cells, draw.randrange(2), sep=",", file=file)
    train = "train", folder / "day.csv", "--workers=1", "--batch=100"
    is_refused = refused(job, "--columns", *train)
    ok(job, *train, *numbered(40 + control, label=39 + control))
    return not is_refused


if __name__ == "__main__":
    conclude(on_cluster, main)
