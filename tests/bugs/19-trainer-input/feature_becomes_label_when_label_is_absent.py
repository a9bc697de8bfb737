"""A file that lacks the model's label is trained with one of its features as the label.

Both days have a header and `--label y`. Day two is an export without the label's column. With
`--by-name` the model's label is `bought`, and a run with no `--label` takes its feature `click`. In
the controls day two has the columns and options of day one.
"""

# Variants: --by-name

import random
import subprocess
import sys

import numpy as np

import verdict


def write(path, header, row, rows=3000, cheapest=0):
    draw, lines = random.Random(path.name), [header]
    for _ in range(rows):
        ad = draw.randrange(cheapest, 20)
        click = int(draw.random() < (0.85 if ad < 7 else 0.07))
        price = f"{1.5**ad / 3:.3f}".replace(".", ",")
        lines.append(row.format(click=click, ad=ad, flag=draw.randrange(2), price=price))
    path.write_text("\n".join(lines) + "\n")


def main(job, folder, control):
    def cli(line):
        command = f"paceline {line} --job {job}"
        return subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)

    def train(line):
        return cli(f"train --workers 1 --batch 50 --holdout 0 {line}")

    def scores(name):
        done = cli(f"predict {name}")
        verdict.need(done.returncode == 0, done.stderr)
        return np.array(done.stdout.split(), float)

    by_name = "--by-name" in sys.argv
    label, flag, option = (
        ("bought", "click", "--label bought") if by_name else ("y", "app", "--label y")
    )
    whole = f"{label},{flag},ad", "{click},{flag},a{ad}"
    write(folder / "day1", *whole)
    write(folder / "day2", *(whole if control else (f"{flag},ad", "{flag},a{ad}")))
    write(folder / "new", *whole)
    verdict.need(train(f"day1 {option}").returncode == 0, "day one fails")
    before = scores("new")
    code = train(f"day2 {option if control or not by_name else ''}").returncode
    after = scores("new")
    print("day two exits with", code, "before:", before[:4], "after:", after[:4])
    return np.abs(before - after).mean() > 0.15


verdict.conclude(verdict.on_cluster, main)
