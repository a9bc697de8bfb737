"""`train` takes a later day that it reads otherwise than the first, and `predict` then follows it.

Day one has decimal commas between tabs. Day two's prices are empty, so the model forgets its mark,
and `predict` reads `1,250` as 1250. In each control, day two is written as day one is.

With `--reordered` both days have a header and `--label`, and day two's columns are reordered.
With `--criteo` day two is a piece of a Criteo table that lacks the header.
With `--formats` day one is libsvm, and day two and the scored file are libffm.
"""

# Variants: --reordered --criteo --formats

import random
import subprocess
import sys

import numpy as np

import verdict

CRITEO = ",".join(["label", *(f"I{i}" for i in range(1, 14)), *(f"C{i}" for i in range(1, 27))])
CRITEO_ROW = "{click}," + "1," * 13 + "{id}" + ",ab" * 25
# The header and a row of day one and of day two, the rows of day two, and the options.
FIRST, SECOND, ROWS, OPTIONS = {
    "": (("click\tprice\ts", "{click}\t{price}\ts"), ("click\tprice\ts", "{click}\t\ts"), 20, ""),
    "--reordered": (
        ("clicked,ad,app", "{click},a{ad},{flag}"),
        ("app,ad,clicked", "{flag},a{ad},{click}"),
        4000,
        "--label clicked",
    ),
    "--criteo": ((CRITEO, CRITEO_ROW), ("", CRITEO_ROW), 20, ""),
    "--formats": (("", "{click} {ad}:1 50:1"), ("", "{click} 1:{ad}:1 2:50:1"), 5, ""),
}[next((each for each in sys.argv[1:] if each != "--control"), "")]


def write(path, rows, header, row, cheapest=0):
    draw, lines, clicks = random.Random(rows), [header], []
    for _ in range(rows):
        ad = draw.randrange(cheapest, 20)
        clicks.append(int(draw.random() < (0.85 if ad < 7 else 0.07)))
        price = f"{1.5**ad / 3:.3f}".replace(".", ",") if ad < 19 else ""
        cells = {"ad": ad, "price": price, "flag": draw.randrange(2), "id": 10**7 + 7919 * ad}
        lines.append(row.format(click=clicks[-1], **cells))
    path.write_text("\n".join(lines).lstrip() + "\n")
    return np.array(clicks)


def main(job, folder, control):
    def cli(line):
        command = f"paceline {line} --job {job}"
        return subprocess.run(command, shell=True, cwd=folder, capture_output=True, text=True)

    second = FIRST if control else SECOND
    write(folder / "day1", 6000, *FIRST)
    write(folder / "day2", ROWS, *second)
    clicks = write(folder / "new", 2000, *(second if "--formats" in sys.argv else FIRST), 3)
    train = f"train --workers 1 --batch 50 --holdout 0 {OPTIONS}"
    verdict.need(cli(f"{train} day1").returncode == 0, "day one fails")
    code, scored = cli(f"{train} day2").returncode, cli("predict new")
    print("day two exits with", code, "and predict with", scored.returncode)
    if code or scored.returncode:
        verdict.need(not control, "the control is refused")
        return False
    scores = np.array(scored.stdout.split(), float)
    ones, zeros = scores[clicks == 1][:, None], scores[clicks == 0]
    auc = (ones > zeros).mean() + (ones == zeros).mean() / 2
    print(f"AUC {auc:.2f}")
    return auc < 0.83


verdict.conclude(verdict.on_cluster, main)
