"""A table with no header has a label, a user, the day of the month and the hour. After two days the
hour is dropped, at the end, and `train` refuses the next days' file.
With --added, a table that ends with the day gets a position (1 to 5) at its end after a week.
If both files are in one run, the advice to pass --keep 3 fails too: the first has no such column.
The control keeps the width.

Promise: docs/training.md (Columns): a later file may add columns, or lack some.
"""
# Variants: --added

import subprocess
import sys

import verdict


def main(job, folder, control):
    def train(name, days, last):
        with (folder / name).open("w") as file:
            for row in range(1400):
                end = f",{1 + row % last}" if last else ""
                file.write(f"{int(row % 3 == 0)},u{row % 60},{days[row % len(days)]}{end}\n")
        words = f"paceline train {folder / name} --job {job} --workers 1 --holdout 0"
        words += " --columns label,user,day" + ",last" * bool(last)
        return subprocess.run(words.split(), stdout=subprocess.DEVNULL).returncode

    days, old, new = (range(1, 8), 0, 5) if "--added" in sys.argv else (range(1, 3), 23, 0)
    verdict.need(train("a.csv", days, old) == 0, "the first run")
    return train("b.csv", range(days.stop, days.stop + len(days)), old if control else new) != 0


verdict.conclude(verdict.on_patient_cluster, main)
