"""`predict` does not use the decimal mark that `train` settled on, and guesses it from the rows
that it scores. So a line of the training file gets another score by itself: 1.250 is read as 1250.
The manual says: "A table is read as the model's last training file was".
"""

import random
import subprocess
import tempfile
from pathlib import Path

import paceline

from verdict import CONTROL, conclude


def run(job, folder, verb, lines, *options):
    path = Path(folder, "data.txt")
    path.write_text("".join(line + "\n" for line in lines))
    words = ["paceline", verb, path, "--job", job, *options]
    return subprocess.run(words, capture_output=True, text=True, check=verb == "train")


def main(control):
    draw, separator = random.Random(0), "," if control else ";"
    header, lines = f"label{separator}price", []
    for _ in range(4000):
        price = draw.choice(["0.125", "1.250", "2.375", "1250.000", "2375.000"])
        label = int(draw.random() < (0.9 if float(price) < 10 else 0.1))
        lines.append(f"{label}{separator}{price}")
    place = next(at for at, line in enumerate(lines) if line.endswith("1.250"))
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        tempfile.TemporaryDirectory() as folder,
    ):
        run(job, folder, "train", [header, *lines])
        among = run(job, folder, "predict", [header, *lines]).stdout.split()[place]
        (alone,) = run(job, folder, "predict", [header, lines[place]]).stdout.split()
    print(f"expected one score for {lines[place]!r}: it is {among} in its file, and {alone} alone")
    return int(among != alone)


if __name__ == "__main__":
    conclude(main, CONTROL)
