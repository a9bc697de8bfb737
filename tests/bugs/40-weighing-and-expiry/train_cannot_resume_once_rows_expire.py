"""Needless error, and data that can never be trained. training.md: after an interrupted run, the same
data trains exactly the examples that were not saved. After `paceline table set click.rows
expire_after=N`, which deploy.md advises for a table that grows, that run is refused ("table has since
been dropped, or its rows have expired"), though every feature has its row. So is a rerun of a whole
run, and `--epochs 2` (--whole). Cause: nobody pushes to the row with the random number of the model, so it
expires. FingerprintOf (model_life.cc) then gives no fingerprint, and a pass that was finished or left
refuses a loop with none. With --control the table has no expiry.
"""

import random
import subprocess

from verdict import conclude, need, on_cluster


def cli(job, *words):
    return subprocess.run(["paceline", *map(str, words), "--job", job], capture_output=True, text=True)


def ok(job, *words):
    done = cli(job, *words)
    need(done.returncode == 0, done.stderr)
    return done.stdout


# Variants: --whole
def main(job, folder, control):
    import sys
    import time

    import paceline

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
        while paceline.status(job)["examples"] < 8100:
            time.sleep(0.1)
        run.terminate()
        run.wait()
    again = cli(job, "train", folder / "3.csv", *flags, f"--epochs={1 + whole}")
    examples = paceline.status(job)["examples"]
    print(f"exit {again.returncode}, {examples} examples:", again.stderr[-250:])
    return again.returncode != 0 or examples != 12000 + 4000 * whole


if __name__ == "__main__":
    conclude(on_cluster, main)
