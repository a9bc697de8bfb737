"""Once `click.rows` had an expiry, `train` refused to finish an interrupted run, or to add an epoch
to a whole one (--whole), as if the model had been dropped.

The control has no expiry.
Promise: docs/training.md (Running it again)
"""
# Variants: --whole

import random
import subprocess
import sys

from clicks import cli, ok

import paceline

from verdict import conclude, on_cluster, wait_until


def main(job, folder, control):
    draw = random.Random(1)
    for day in "123":
        rows = "".join(f"{draw.randrange(2)},a{draw.randrange(10)}\n" for _ in range(4000))
        (folder / f"{day}.csv").write_text("label,ad\n" + rows)
    flags = ["--workers=1", "--batch=32", "--holdout=0"]
    ok(job, "train", folder / "1.csv", *flags)
    if not control:
        ok(job, "table", "set", "click.rows", "expire_after=100")
    ok(job, "train", folder / "2.csv", *flags)
    if whole := "--whole" in sys.argv:
        ok(job, "train", folder / "3.csv", *flags)
    else:
        run = subprocess.Popen(
            ["paceline", "train", folder / "3.csv", *flags, "--step-time=0.2", "--job", job],
            stderr=subprocess.DEVNULL,
        )
        wait_until(lambda: paceline.status(job)["examples"] >= 8100, "some steps")
        run.terminate()
        run.wait()
    again = cli(job, "train", folder / "3.csv", *flags, f"--epochs={1 + whole}")
    examples = paceline.status(job)["examples"]
    print(f"exit {again.returncode}, {examples} examples:", again.stderr[-250:])
    return again.returncode != 0 or examples != 12000 + 4000 * whole


if __name__ == "__main__":
    conclude(on_cluster, main)
