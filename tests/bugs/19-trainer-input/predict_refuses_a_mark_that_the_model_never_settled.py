"""`predict` refuses a file with one decimal mark throughout, for a mark that the model never
learnt.

The model's file has semicolons and only whole numbers. The file to score has decimal points, as
pandas writes them (0.845, 5.123). With --control its values have two decimals.
With --trained, one `train` takes that very file and then one with decimal commas, and `predict`
refuses the first. 0.8.0 scores both.

Kind: needless error
Promise: docs/training.md: refused only "against what the model has learnt", and "the first 200
  lines tell whether the decimal mark is a point or a comma".
Cause: TableParser::Finish records the default mark even if no cell showed one (needs_mark is
  false), and OutvotesModel takes it for learnt. It also knows only the last file's mark.
"""
# Open: needless error.

# Variants: --trained

import random
import sys

from clicks import cli, ok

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
        files = [points, write("then_commas.csv", lambda: fraction().replace(".", ","))]
    else:
        files = [write("whole.csv", lambda: rng.randrange(9))]
    ok(job, "train", *files, "--batch", 50)
    done = cli(job, "predict", points)
    print(f"exit code {done.returncode}, {len(done.stdout.split())} scores.", done.stderr)
    return done.returncode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
