"""A table with no header and bars between its cells is taken for Vowpal Wabbit if a cell in its
first 30 lines has a space, as a time or "New York" does. Each cell's first word becomes a namespace
and is thrown away, so `train` exits with 0 and no warning, and has learned nothing. With --control
the same rows are separated by commas.
"""

import json
import random
import subprocess

from verdict import conclude, on_cluster


def main(job, scratch, control):
    rng, path = random.Random(0), scratch / "clicks.txt"
    with path.open("w") as file:
        for _ in range(5000):
            ad = rng.randrange(20)
            label = int(rng.random() < (0.8 if ad < 6 else 0.1))
            cells = [str(label), f"ad{ad}", rng.choice(["New York", "Berlin", "Paris"])]
            print(("," if control else "|").join(cells), file=file)
    command = ["paceline", "train", str(path), "--job", job, "--json", "--batch", "64"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100)
    print(f"expected: an AUC of about 0.84 for lines like {path.read_text().splitlines()[:2]}")
    if done.returncode == 2:
        print(f"seen: a refusal, {done.stderr.strip()}")
        return False
    assert done.returncode == 0, done.stderr
    auc = json.loads(done.stdout)["auc"]
    print(f"seen: exit code 0, AUC {auc:.3f}, {done.stderr.count('[warning]')} warnings")
    return auc < 0.75


if __name__ == "__main__":
    conclude(on_cluster, main)
