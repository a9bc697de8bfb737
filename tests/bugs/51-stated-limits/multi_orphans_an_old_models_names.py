"""A model of release 0.7.0 knows names with spaces. A run gives their column to --multi, with a
file that has none of them. It is not refused, and those names lose their weights.

The control's file has one of them. tests/formats/record_clicks.sh made the model.
Promise: docs/training.md (Columns): values keep their weights, or `train` refuses --multi
"""

import os
import subprocess
from pathlib import Path

import numpy as np

import paceline

import verdict

ARCHIVE = Path(__file__).parents[2] / "formats" / "clicks-0.7.0.tar.xz"
CLICKS = np.arange(60) % 3 == 0


def write(name, tags):
    rows = [f"{click:d},s{n % 7},{tags}{n}\n" for n, click in enumerate(CLICKS)]
    Path(name).write_text("click,site,tags\n" + "".join(rows))


def main(job, folder, control):
    def gap():
        printed = subprocess.check_output(["paceline", "predict", "towns.csv", "--job", job])
        scores = np.array(printed.split(), float)
        return scores[CLICKS].mean() - scores[~CLICKS].mean()

    os.chdir(folder)
    subprocess.run(["tar", "-xf", ARCHIVE], check=True)
    paceline.restore("checkpoint", job)
    write("towns.csv", "Town n")
    write("day2.csv", "Town n" if control else "village")
    before = gap()
    train = f"paceline train day2.csv --multi tags --workers 1 --batch 30 --holdout 0 --job {job}"
    verdict.need(subprocess.run(train.split()).returncode in (0, 2), "a run, or a refusal")
    after = gap()
    print(f"clicks scored {before:.2f} above the rest before the second day, and {after:.2f} after")
    return after < before / 2


verdict.conclude(verdict.on_patient_cluster, main)
