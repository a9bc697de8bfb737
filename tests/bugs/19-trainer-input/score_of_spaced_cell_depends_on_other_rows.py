"""`predict` gave one row two scores. The model's column had had no cell with a space, so `12 570`
was one number, unless the file also had a cell such as `7 12`.

The control's training data has a list.
Promise: docs/training.md (Scoring new files): a table is read as the last training file was
"""

import random

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    def write(name, rows):
        (folder / name).write_text("label,seen\n" + "\n".join(rows) + "\n")
        return folder / name

    draw = random.Random(1)
    ids = draw.choices([7, 12, 570, 990], k=800)
    rows = [f"{int((it in (12, 570)) ^ (draw.random() < 0.1))},{it}" for it in ids]
    ok(job, "train", write("day.csv", ["0,7 990"] * control + rows), "--workers=1", "--batch=32")
    files = write("piece.csv", ["0,12 570"]), write("whole.csv", ["0,12 570", "0,7 12"])
    scores = [cli(job, "predict", it).stdout.split()[:1] for it in files]
    print(scores)
    return all(scores) and scores[0] != scores[1]  # A refusal would do.


conclude(on_cluster, main)
