"""Two columns of a table with no header change places, and lost their weights in `train`. Such a
table is refused without --columns.

With --multi, a model of release 0.7.0 knows names with spaces, and has since learnt one without. A
file with only that one gives the column to --multi, which would orphan the others, and is refused.
The control changes nothing.
Promise: docs/training.md (Columns): values keep their weights, or `train` refuses the file
"""
# Variants: --multi

import os
import subprocess
import sys
from pathlib import Path

import numpy as np

import paceline

import verdict

ARCHIVE = Path(__file__).parents[2] / "formats" / "clicks-0.7.0.tar.xz"
CLICKS = np.arange(60) % 3 == 0
TRAIN = "train --workers 1 --batch 30 --holdout 0"
COLUMNS = " --columns click,user,site"


def main(job, folder, control):
    is_multi = "--multi" in sys.argv

    def run(command, cells, times=1):
        rows = [f"{click:d},{cells.format(n, n % 7)}\n" for n, click in enumerate(CLICKS)]
        Path("day.csv").write_text("click,site,tags\n" * is_multi + "".join(rows * times))
        words = f"paceline {command} --job {job} day.csv".split()
        done = subprocess.run(words, stdout=subprocess.PIPE)
        verdict.need(done.returncode in (0, 2), "a run, or a refusal")
        return None if done.returncode else done.stdout.split()

    def gap(cells):
        scores = np.array(run("predict" + COLUMNS * (not is_multi), cells), float)
        return scores[CLICKS].mean() - scores[~CLICKS].mean()

    os.chdir(folder)
    if is_multi:
        subprocess.run(["tar", "-xf", ARCHIVE], check=True)
        paceline.restore("checkpoint", job)
        run(TRAIN, "s{1},village")
        before = gap(cells := "s{1},Town n{0}")
        second = run(TRAIN + " --multi tags" * (not control), "s{1},village", times=2)
    else:
        run(TRAIN + COLUMNS, "u{0},s{1}", times=50)
        before = gap("u{0},s{1}")
        second = run(TRAIN + COLUMNS * control, cells := "u{0},s{1}" if control else "s{1},u{0}")
    if second is None:
        verdict.need(not control, "the second day is trained")
        return False
    after = gap(cells)
    print(f"clicks scored {before:.2f} above the rest before the second day, and {after:.2f} after")
    return after < before / 2


verdict.conclude(verdict.on_patient_cluster, main)
