"""A model is trained on a table with no header, and with a label and a weight. `predict` on the
same rows without the weight takes the label for the first feature, and shifts all the others.
The manual says: "The label and the weight may be absent"."""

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


def columns(names):
    return f"--columns={','.join(names)}"


def main(control):
    names = ["label", "site", "ad", "weight"]
    draw, rows = random.Random(0), []
    for _ in range(4000):
        site, ad = draw.randrange(6), draw.randrange(6)
        label = int(draw.random() < (0.9 if (site < 3) else 0.1))
        rows.append([str(label), f"site{site}", f"ad{ad}", draw.choice(["1.5", "2.5"])])
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        tempfile.TemporaryDirectory() as folder,
    ):
        run(job, folder, "train", map(",".join, rows), columns(names), "--weight", "3")
        whole = run(job, folder, "predict", map(",".join, rows[:200]), columns(names))
        kept = slice(1, 3) if control else slice(0, 3)
        lines = (",".join(row[kept]) for row in rows[:200])
        short = run(job, folder, "predict", lines, columns(names[kept]))
    assert whole.returncode == 0, whole.stderr
    assert short.returncode == 0, short.stderr
    pairs = zip(whole.stdout.split(), short.stdout.split(), strict=True)
    gaps = [abs(float(one) - float(other)) for one, other in pairs]
    wrong = sum(gap > 1e-6 for gap in gaps)
    print(f"expected the same scores; {wrong} of 200 differ, by up to {max(gaps):.2f}")
    return int(wrong > 0)


if __name__ == "__main__":
    conclude(main, CONTROL)
