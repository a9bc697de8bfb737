"""A run of `train` that only scores makes `predict` leave out the model's newer columns.

Day two has a column more than day one. `train day1` is run again, trains nothing and says that it
only scored, but `predict` then ignores that column. The control runs `train day2` again instead.
"""

import random
import subprocess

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

    write(folder / "day1", "click,site", "{click},s{flag}")
    for name in "day2", "new":
        write(folder / name, "click,site,ad", "{click},s{flag},a{ad}")
    verdict.need(train("day1").returncode == train("day2").returncode == 0, "training fails")
    before = scores("new")
    again = train("day2" if control else "day1")
    verdict.need("only scored" in again.stderr, again.stderr)
    after = scores("new")
    print("before:", before[:4], "after:", after[:4])
    return (before != after).any()


verdict.conclude(verdict.on_cluster, main)
