"""`--label 0` refuses a table with no header if its first row has a list, a decimal comma or
a space. That row is cut at the mark, and taken for a header. The control names the label `label`.
"""

import random
import subprocess

from clicks import numbered

import verdict

ROWS = {
    "tabs and lists": "{}\ts{}\tnews,sport",
    "commas and lists": "{},s{},news|sport",
    "tabs and decimal commas": "{}\ts{}\t3,05",
    "commas and a time": "{},s{},2027-01-07 12:00",
}


def main(job, folder, control):
    draw, broken = random.Random(0), False
    for number, (name, row) in enumerate(ROWS.items()):
        rows = (row.format(draw.randrange(2), draw.randrange(9)) for _ in range(300))
        (folder / "day").write_text("\n".join([*rows, ""]))
        line = f"paceline train day --holdout 0 --batch 50 --model m{number} --job {job}"
        command = [*line.split(), *(["--columns=label,1,2"] if control else numbered(3))]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        print(f"{name}:", (done.stdout or done.stderr).strip())
        broken |= not done.stdout.startswith("trained   300 ")
    return broken


verdict.conclude(verdict.on_cluster, main)
