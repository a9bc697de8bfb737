"""pandas saves a list of one value as ['New York']. That was read as New and York.

The control's name has no space.
Promise: docs/training.md (Formats): each value of a list counts as if it were alone
"""

import random

from clicks import ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw, good, lines = random.Random(1), "Boston" if control else "New York", ["label,cities"]
    for _ in range(6000):
        cities = draw.sample([good, "Oslo", "Lima", "Paris", "Rome", "Bern"], 2)
        lines.append(f'{int(draw.random() < (0.9 if good in cities else 0.1))},"{cities}"')
    (folder / "day.csv").write_text("\n".join(lines) + "\n")
    ok(job, "train", folder / "day.csv", "--workers=1", "--batch=32")
    (folder / "new.csv").write_text(f"cities\n{good}\n{[good]}\n")
    alone, listed = map(float, ok(job, "predict", folder / "new.csv").split())
    print(f"{good}: {alone}, {[good]}: {listed}")
    return abs(alone - listed) > 0.01


if __name__ == "__main__":
    conclude(on_cluster, main)
