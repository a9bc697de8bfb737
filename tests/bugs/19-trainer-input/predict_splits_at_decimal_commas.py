"""`train` reads a table with no header, semicolons and decimal commas rightly, but `predict` splits
the very same file at its commas, since that gives as many cells. It exits with 0 and prints scores
that mean nothing. With --control the numbers have decimal points.
"""

import json
import random
import subprocess

import numpy as np

from verdict import conclude, on_cluster


def main(job, scratch, control):
    def run(*words):
        command = ["paceline", *words, str(path), "--job", job, "--columns=label,bid,age"]
        return subprocess.run(command, capture_output=True, text=True, timeout=100)

    rng, path, labels = random.Random(0), scratch / "clicks.csv", []
    with path.open("w") as file:
        for _ in range(5000):
            bid, age = rng.uniform(0, 20), rng.uniform(0, 5)
            labels.append(int(rng.random() < (0.8 if bid < 6 else 0.1)))
            line = f"{labels[-1]};{bid:.2f};{age:.2f}"
            print(line if control else line.replace(".", ","), file=file)
    trained = run("train", "--separator=;", "--json", "--batch", "64")
    assert trained.returncode == 0, trained.stderr
    auc = json.loads(trained.stdout)["auc"]
    assert auc > 0.75
    print(f"lines like {path.read_text().splitlines()[:2]}")
    print(f"expected: predict scores the held-out rows as train did, with an AUC of {auc:.3f}")
    if not control and "--separator" not in run("predict").stderr:
        return True
    scored = run("predict", "--separator=;")
    assert scored.returncode == 0, scored.stderr
    scores, clicked = np.array(scored.stdout.split(), float)[4000:], np.array(labels[4000:]) == 1
    seen = (np.sign(scores[clicked][:, None] - scores[~clicked]).mean() + 1) / 2
    print(f"seen: exit code 0, AUC {seen:.3f}, {scored.stderr.count('[warning]')} warnings")
    return abs(seen - auc) > 0.02


if __name__ == "__main__":
    conclude(on_cluster, main)
