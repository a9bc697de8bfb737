"""A list of the one name [Levi's 501] was split at its space, and scored as an unseen name. In
[Levi's 501, other] the name has its weight.

The control leaves the apostrophe out.
Promise: docs/training.md: "In brackets, spaces separate numbers and quoted names"
Kind: wrong answer, in silence
"""

import random

from clicks import ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    name = "Levis 501" if control else "Levi's 501"
    draw, rows = random.Random(1), ["label,tags"]
    for _ in range(1000):
        good = draw.randrange(2)
        tag = name if good else "Lee 101"
        rows.append(f'{good ^ (draw.random() < 0.1)},"[{tag}, t{draw.randrange(9)}]"')
    (folder / "day.csv").write_text("\n".join(rows) + "\n")
    (folder / "new.csv").write_text(f'tags\n[{name}]\n"[{name}, unseen]"\n[unseen]\n')
    ok(job, "train", folder / "day.csv", "--workers=1", "--batch=32")
    alone, listed, unseen = map(float, ok(job, "predict", folder / "new.csv").split())
    print(f"alone: {alone}, in a list: {listed}, an unseen name: {unseen}")
    return alone < unseen + 0.1


conclude(on_cluster, main)
