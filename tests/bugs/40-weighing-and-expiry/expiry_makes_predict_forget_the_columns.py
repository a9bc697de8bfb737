"""Wrong answer. CHANGELOG: `paceline table set` refuses to make the own tables of Paceline forget, and
training.md: `predict` reads a table as the last training file was. An operator gives every sparse
table an expiry. `click.columns` takes it, the record of the columns expires during the next run, and
`predict` silently gives other scores, since it has forgotten `--category`. Cause: RequireRecordsKept
(cli/table.cc) knows only names that begin with "paceline.", and LoadReading takes an empty record for
none. With --control that table is left alone.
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
