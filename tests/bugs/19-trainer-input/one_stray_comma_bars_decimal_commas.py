"""One cell such as 3,5 among a day's decimal points stops the column from showing decimal commas.

`predict` then splits each price of a file with decimal commas, such as 12,05, into two ids, with no
warning. Both runs need --decimal. The control's training file has no such cell.
"""

import random
import subprocess

import numpy as np
from clicks import refused

import verdict


def main(job, folder, control):
    def cli(line):
        command = f"paceline {line} --job {job}"
        done = subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)
        verdict.need(done.returncode == 0, f"{line}: {done.stderr}")
        return done.stdout

    draw = random.Random(0)
    prices = [draw.uniform(0.05, 2) for _ in range(6000)]
    rows = [f"{int(draw.random() < (0.9 if it < 0.5 else 0.1))}\t{it:.2f}\n" for it in prices]
    stray = "" if control else "0\t1,5\n"
    (folder / "day.tsv").write_text("".join(["click\tprice\n", *rows[:5000], stray]))
    text = "".join(["click\tprice\n", *rows[5000:]])
    (folder / "points.tsv").write_text(text)
    (folder / "commas.tsv").write_text(text.replace(".", ","))
    cli("train day.tsv --workers 1 --batch 50 --decimal .")
    if not refused(job, "--decimal", "predict", folder / "commas.tsv"):
        return True
    points, commas = (
        np.array(cli(f"predict {it}").split(), float)
        for it in ("points.tsv", "commas.tsv --decimal ,")
    )
    gap = abs(points - commas)
    print(f"{(gap > 1e-6).sum()} of {len(gap)} scores differ, by up to {gap.max():.2f}")
    return gap.max() > 1e-6


verdict.conclude(verdict.on_cluster, main)
