"""In a table with no header, `train` took a column that was put in before the features for one
that was added at the end. Every feature then lost its weights. Each run needs
--columns, which keeps them.

The control adds the column at the end.
Promise: docs/training.md: a file that could be read in two ways stops the run
"""

import subprocess

import numpy as np

import verdict

USERS = np.arange(60)


def features(row):
    return f"u{row % 60},s{row % 7}"


def main(job, folder, control):
    def run(command, lines, may_refuse=False):
        (folder / "data.csv").write_text("\n".join(lines) + "\n")
        words = f"paceline {command} {folder}/data.csv --job {job}".split()
        done = subprocess.run(words, stdout=subprocess.PIPE, text=True)
        verdict.need(done.returncode in (0, 2 * may_refuse), command)
        return None if done.returncode else done.stdout.split()

    def wider(row):
        return f"{features(row)},n{row % 11}" if control else f"n{row % 11},{features(row)}"

    def rows(columns, count):
        return [f"{int(row % 3 == 0)},{columns(row)}" for row in range(count)]

    def gap(columns, names):
        scores = np.array(run(f"predict {names}", rows(columns, 60)), float)
        return scores[USERS % 3 == 0].mean() - scores[USERS % 3 != 0].mean()

    train = "train --workers 1 --batch 30 --holdout 0"
    first = "--columns click,user,site"
    second = f"{first},new" if control else "--columns click,new,user,site"
    run(f"{train} {first}", rows(features, 3000))
    before = gap(features, first)
    if run(train, rows(wider, 30), may_refuse=True) is not None:
        return True
    run(f"{train} {second}", rows(wider, 30))
    after = gap(wider, second)
    print(f"clicks scored {before:.2f} above the rest before the second day, and {after:.2f} after")
    return after < before / 2


verdict.conclude(verdict.on_patient_cluster, main)
