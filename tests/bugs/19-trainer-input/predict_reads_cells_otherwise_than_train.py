"""`predict` reads the very cells that were trained in another way, and says nothing.

By default, day one has decimal commas between tabs, and day two is a short CSV file. `predict` then
reads `1,250` between tabs as 1250. In the control day two has tabs too. With `--pairs`, a column's
`13,17` was trained as two ids, since the prices beside it showed a decimal point. A file to score
whose prices are whole has it read as 13.17. The control has one price of 2.50. With `--same-name`,
two columns share a name and the first is ignored; `predict` ignores both. In the control they have
names of their own.
"""

# Variants: --pairs --same-name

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

    if "--pairs" in sys.argv:
        write(folder / "day1", "click,price,tags", '{click},{flag}.50,"1{ad},17"')
        write(folder / "new", "click,price,tags", '{click},2,"1{ad},17"')
        verdict.need(train("day1 --decimal .").returncode == 0, "day one fails")
        if "--decimal" not in cli("predict new").stderr:
            return True
        header, rows = (folder / "new").read_text().split("\n", 1)
        (folder / "led").write_text(f'{header}\n0,2.50,"11,17"\n{rows}')
        right = scores("led --decimal .")[1:]
        found = right if control else scores("new --decimal .")
    elif "--same-name" in sys.argv:
        for name in "day1", "new":
            write(
                folder / name,
                "click,site,id" if control else "click,id,id",
                "{click},s{flag},a{ad}",
            )
        if train("day1 --ignore 1").returncode:
            return False
        found = scores("new")
        print("distinct scores for 20 ads:", len(set(found)))
        return len(set(found)) == 1
    else:
        write(folder / "day1", "click\tprice\ts", "{click}\t{price}\ts")
        second = (
            ("click\tprice\ts", "{click}\t2\ts") if control else ("click,price,s", "{click},2,s")
        )
        write(folder / "day2", *second, rows=5)
        write(folder / "new", "click\tprice\ts", "{click}\t{price}\ts", cheapest=3)
        verdict.need(train("day1").returncode == 0, "day one fails")
        right = scores("new")
        verdict.need(train("day2").returncode == 0, "day two fails")
        found = scores("new")
    print("expected about", right[:4], "found", found[:4])
    return np.abs(right - found).mean() > 0.03


verdict.conclude(verdict.on_cluster, main)
