"""A day on which no list has three values turns a column of lists into decimal numbers.

Day one's `tags` have one to three ids, and are read as lists. Day two is a short file in which none
has three. It is trained with `3,17` as 3.17, with no word, and the model forgets that the column
holds lists. So `predict` reads pairs as numbers too. In the control day two has a list of three.
"""

import random
import subprocess

import numpy as np

import verdict

LIKED = {3, 8, 14}


def write(path, rows, sizes):
    draw, lines, clicks = random.Random(rows), ["click\tsite\ttags\n"], []
    for _ in range(rows):
        tags = draw.sample(range(1, 19), draw.choice(sizes))
        clicks.append(int(draw.random() < (0.9 if LIKED & set(tags) else 0.05)))
        lines.append(f"{clicks[-1]}\ts{draw.randrange(30)}\t{','.join(map(str, tags))}\n")
    path.write_text("".join(lines))
    return np.array(clicks)


def main(job, folder, control):
    def cli(line):
        command = f"paceline {line} --job {job}"
        return subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)

    def auc():
        done = cli("predict new.tsv")
        verdict.need(done.returncode == 0, done.stderr)
        scores = np.array(done.stdout.split(), float)
        return (scores[clicks == 1][:, None] > scores[clicks == 0]).mean()

    write(folder / "day1.tsv", 6000, [1, 2, 2, 3])
    write(folder / "day2.tsv", 100, [1, 2, 2, 3] if control else [1, 2])
    clicks = write(folder / "new.tsv", 1000, [2])
    train = "train --workers 1 --batch 50"
    verdict.need(cli(f"{train} day1.tsv").returncode == 0, "day one fails")
    before = auc()
    done = cli(f"{train} day2.tsv")
    print("day two:", done.returncode, [each for each in done.stderr.split("\n") if "tags" in each])
    after = auc()
    print(f"the AUC of the same new file: {before:.2f} before day two, and {after:.2f} after")
    return after < before - 0.05


verdict.conclude(verdict.on_cluster, main)
