"""A later `train` on a table with no header takes another column for the label, and exits with 0.

The log's columns are time, ad, site and click. On the second day it gains a last column, a flag of
0 or 1. The same command trains the model to predict that flag, and feeds it the click as a feature.
The control has no new column.

With `--forgotten` the columns stay, the label is in the middle, and day two leaves out `--label`.
"""

# Variants: --forgotten

import random
import subprocess
import sys

import numpy as np

import verdict

FIRST, OPTION, SECOND = "time ad site click", "", "time ad site click mobile"
if "--forgotten" in sys.argv:
    FIRST, OPTION, SECOND = "time ad sale site mobile", "--label 2", "time ad sale site mobile"


def write(path, day, columns):
    draw, lines, clicks = random.Random(day), [], []
    for i in range(4000):
        ad = draw.randrange(20)
        clicks.append(int(draw.random() < (0.8 if ad < 6 else 0.08)))
        row = {"time": 1_700_000_000 + 86_400 * day + i, "ad": f"a{ad}", "click": clicks[-1]}
        row |= {"site": f"s{draw.randrange(30)}"}
        row["sale"] = row["click"]
        row["mobile"] = draw.randrange(2)
        lines.append(",".join(str(row[name]) for name in columns.split()) + "\n")
    path.write_text("".join(lines))
    return np.array(clicks)


def main(job, folder, control):
    def cli(line, columns):
        command = f"paceline {line} --job {job} --columns {columns.replace(' ', ',')}"
        return subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)

    second = FIRST if control else SECOND
    write(folder / "day1.csv", 1, FIRST)
    write(folder / "day2.csv", 2, second)
    clicks = write(folder / "day3.csv", 3, second)
    train = "train --workers 1 --batch 50"
    verdict.need(cli(f"{train} day1.csv {OPTION}", FIRST).returncode == 0, "day one fails")
    done = cli(f"{train} day2.csv {OPTION if control else ''}", second)
    print("day two:", done.returncode, done.stdout, done.stderr[-200:])
    if done.returncode != 0:
        verdict.need(not control and done.returncode == 2, "day two fails")
        return False
    scores = np.array(cli("predict day3.csv", second).stdout.split(), float)
    auc = (scores[clicks == 1][:, None] > scores[clicks == 0]).mean()
    print(f"the AUC of day three's scores for its clicks: {auc:.2f}")
    return auc < 0.8


verdict.conclude(verdict.on_cluster, main)
