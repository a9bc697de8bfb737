"""A column that has long been given --category loses its weights when it is given --multi.

A first, small run had no option. In the control that run is given --category too.
"""

import random
import subprocess

import numpy as np

import verdict

TAGS = range(20000, 20200)


def write(path, rows, size):
    draw, lines, clicks = random.Random(rows), ["click\tsite\ttags\n"], []
    for _ in range(rows):
        tags = draw.sample(TAGS, size)
        clicks.append(int(draw.random() < (0.9 if tags[0] % 3 == 0 else 0.05)))
        lines.append(f"{clicks[-1]}\ts{draw.randrange(30)}\t{','.join(map(str, tags))}\n")
    path.write_text("".join(lines))
    return np.array(clicks)


def main(job, folder, control):
    def cli(line):
        command = f"paceline {line} --job {job}"
        done = subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)
        verdict.need(done.returncode == 0, f"{line}: {done.stderr}")
        return done

    def auc():
        scores = np.array(cli("predict new.tsv").stdout.split(), float)
        return (scores[clicks == 1][:, None] > scores[clicks == 0]).mean()

    write(folder / "day1.tsv", 40, 1)
    write(folder / "day2.tsv", 8000, 1)
    write(folder / "day3.tsv", 30, 2)
    clicks = write(folder / "new.tsv", 1000, 1)
    train = "train --workers 1 --batch 50"
    cli(f"{train} day1.tsv {'--category tags' if control else ''}")
    cli(f"{train} day2.tsv --category tags")
    before = auc()
    cli(f"{train} day3.tsv --multi tags")
    after = auc()
    print(f"the AUC of the same new file: {before:.2f} before day three, and {after:.2f} after")
    verdict.need(before > 0.8, "day two taught nothing")
    return after < before - 0.05


verdict.conclude(verdict.on_cluster, main)
