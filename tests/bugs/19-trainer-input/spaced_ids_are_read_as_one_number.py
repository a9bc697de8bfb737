"""Lists of ids with three digits, as in `108 136 154`, were read as one number, although other
cells of the column, such as `7 12`, showed lists.

The control writes the same lists with bars.
Promise: docs/training.md (Formats): each value of a list counts as if it were alone
"""

import json
import random

from clicks import cli

from verdict import conclude, need, on_cluster


def main(job, folder, control):
    draw, mark, lines = random.Random(1), "|" if control else " ", ["label,tags"]
    for at in range(6000):
        ids = [7, 12] if at % 50 == 0 else draw.sample(range(100, 160), 3)
        chance = 0.9 if any(100 <= it < 110 for it in ids) else 0.1
        lines.append(f"{int(draw.random() < chance)},{mark.join(map(str, ids))}")
    (folder / "day.csv").write_text("\n".join(lines) + "\n")
    done = cli(job, "train", folder / "day.csv", "--workers=1", "--batch=32", "--json")
    if done.returncode == 2 and "--multi" in done.stderr:
        return False  # To ask is right too.
    need(done.returncode == 0, done.stderr)
    auc = json.loads(done.stdout)["auc"]
    print("auc:", auc)
    return auc < 0.85


if __name__ == "__main__":
    conclude(on_cluster, main)
