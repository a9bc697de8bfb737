"""An operator gives every sparse table an expiry. `click.columns` took it, and once its record had
expired, `predict` forgot `--category`.

The control leaves that table alone.
Promise: docs/training.md (Scoring new files)
"""

import random

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    draw = random.Random(1)
    for day in "12":
        ads = [draw.randrange(10, 20) for _ in range(4000)]
        rows = "".join(f"{int(draw.random() < 0.1 + 0.8 * (ad % 2))},{ad}\n" for ad in ads)
        (folder / f"{day}.csv").write_text("label,ad\n" + rows)
    flags = ["--workers=1", "--batch=32", "--holdout=0", "--category=ad"]
    ok(job, "train", folder / "1.csv", *flags)
    ok(job, "table", "set", "click.rows", "expire_after=100")
    if not control:
        cli(job, "table", "set", "click.columns", "expire_after=100")
    ok(job, "train", folder / "2.csv", *flags)
    (folder / "new.csv").write_text("label,ad\n0,10\n0,11\n")
    bad, good = map(float, ok(job, "predict", folder / "new.csv").split())
    print("ads with click rates of 0.1 and 0.9 get", bad, good)
    return good - bad < 0.5


if __name__ == "__main__":
    conclude(on_cluster, main)
