"""`predict` gives a row of the training file a far other score if a column of versions, such as
14.2, is beside it.

The table has semicolons, decimal commas (price 12,50 or 1.250), and `os` (14.2), which is no
amount. `train` reads it with a decimal comma, so 1.250 is 1250. A file to score that has only whole
prices is read with a decimal point, since only `os` then shows a mark, so 1.250 is 1.25. Nothing is
said. With --control the versions are written v14.2.

Kind: wrong answer
Needs: plain use
Promise: docs/training.md (Decimal marks)
"""

import random
import subprocess

from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def run(command, lines, *options):
        (scratch / "day.csv").write_text("\n".join(["label;os;price", *lines]) + "\n")
        words = ["paceline", command, scratch / "day.csv", "--job", job, *options]
        return subprocess.run(words, capture_output=True, text=True)

    rng, lines = random.Random(0), []
    for _ in range(6000):
        price = rng.choice(["1,25", "2,50", "12,50", "1.250", "2.500"])
        clicked = rng.random() < (0.9 if "." in price else 0.1)
        lines.append(f"{clicked:d};{'v' * control}{rng.choice(['14.2', '15.1', '16.4'])};{price}")
    need(run("train", lines, "--decimal=,").returncode == 0, "train")
    in_whole = dict(zip(lines, run("predict", lines, "--decimal=,").stdout.split(), strict=True))
    dear = [line for line in lines if "," not in line][:20]
    alone = run("predict", dear)
    if alone.returncode:
        print("refused:", alone.stderr)
        return False
    print(f"expected: {dear[0]} scores {in_whole[dear[0]]}, as in the training file")
    print(f"seen: {alone.stdout.split()[0]} in a file of 20 of its rows; stderr: {alone.stderr!r}")
    return alone.stdout.split() != [in_whole[line] for line in dear]


if __name__ == "__main__":
    conclude(on_cluster, main)
