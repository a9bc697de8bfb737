"""`predict` takes the decimal mark from any one cell of the first 200 lines, even against the
model's settled mark and in another column. A model knows prices such as "1,250" and one tag a row.
One row with the two tags "3,5" makes every other row's price 1.25, with no warning.
With --label, the model has decimal commas and prices such as 1.250, and the cell is a label of 0.0,
which scoring does not use. With --list, a "1,2,3" makes lists of the column's other cells.

Kind: wrong answer
Promise: docs/training.md: "A table is read as the model's last training file was".
"""

# Variants: --label --list

import random
import sys

from clicks import cli, ok

from verdict import conclude, need, on_cluster


def main(job, folder, control):
    draw, mark = random.Random(0), ","
    dear, cheap, odd = ['"1,250"', '"2,375"'], ["1", "2"], '0,1,"3,5"'
    if "--label" in sys.argv:
        mark, dear, cheap, odd = ";", ["1.250", "2.375"], ["1,5", "2,5"], "0.0;1;3"
    if "--list" in sys.argv:
        dear, odd = ["1250", "2375"], '0,"1,2,3",3'

    def write(name, rows):
        lines = [mark.join(["label", "price", "tags"]), *rows]
        (folder / name).write_text("".join(line + "\n" for line in lines))
        return folder / name

    def row():
        price = draw.choice(dear + cheap)
        click = draw.random() < (0.1 if price in dear else 0.9)
        return mark.join([str(int(click)), price, draw.choice("357")])

    ok(job, "train", write("day1.csv", [row() for _ in range(3000)]), "--batch", 32)
    rows = [mark.join(["0", "1.250" if mark == ";" else '"1,250"', "3"])] * 1000
    alone = ok(job, "predict", write("alone.csv", rows)).split()
    other = mark.join("013") if control else odd
    among = cli(job, "predict", write("among.csv", [other, *rows]))
    if among.returncode == 2:
        print("refused:", among.stderr)
        cause = '"price" holds' if "--list" in sys.argv else "--decimal"
        need(not control and cause in among.stderr, "the refusal names its cause")
        return False
    scores = among.stdout.split()[1:]
    changed = sum(a != b for a, b in zip(alone, scores, strict=True))
    print(f"{rows[0]} scores {alone[0]}, and {scores[0]} below {other}.", among.stderr)
    print(f"{changed} of {len(rows)} scores have changed")
    return changed > 0


if __name__ == "__main__":
    conclude(on_cluster, main)
