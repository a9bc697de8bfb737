"""`predict` refused a file with one decimal mark throughout, for a mark that the model never
learnt.

The model's file has semicolons and only whole numbers. The file to score has decimal points, as
pandas writes them (0.845, 5.123). With --control its values have two decimals.
With --trained, the model trains that very file and then one with decimal commas, which needs
--decimal.

Promise: docs/training.md (Decimal marks)
"""

# Variants: --trained

import random
import sys

from clicks import cli, ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    rng = random.Random(0)

    def write(name, cell):
        rows = [f"{rng.choice('01')};{cell()}\n" for _ in range(400)]
        (folder / name).write_text("label;price\n" + "".join(rows))
        return folder / name

    def fraction():
        return str(round(rng.random() * 9, 2 if control else 3))

    points = write("points.csv", fraction)
    if "--trained" in sys.argv:
        commas = write("then_commas.csv", lambda: fraction().replace(".", ","))
        if not refused(job, "--decimal", "train", points, commas):
            return True
        ok(job, "train", points, "--batch", 50)
        ok(job, "train", commas, "--batch", 50, "--decimal=,")
    else:
        ok(job, "train", write("whole.csv", lambda: rng.randrange(9)), "--batch", 50)
    done = cli(job, "predict", points)
    print(f"exit code {done.returncode}, {len(done.stdout.split())} scores.", done.stderr)
    return done.returncode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
