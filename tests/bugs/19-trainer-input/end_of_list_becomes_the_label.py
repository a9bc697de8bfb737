"""In a CSV file with no header, the label is followed by a list of ids that ends in 0 or 1. `train`
takes the comma for a decimal mark, and the list's end for the label. With --control the file has a
header.
"""

# Variants: --ragged

import json
import random
import subprocess
import sys

from verdict import conclude, on_cluster


def main(job, scratch, control):
    rng, path, ragged = random.Random(0), scratch / "clicks.csv", "--ragged" in sys.argv
    lines = ["label,tags"] if control else []
    for _ in range(5000):
        ad = rng.randrange(10, 30)
        label = int(rng.random() < (0.8 if ad < 16 else 0.1))
        tags = [ad, *[57] * (rng.randrange(3) if ragged else 1), rng.randrange(2)]
        lines.append(f"{label},{'|'.join(map(str, tags))}")
    path.write_text("\n".join(lines) + "\n")
    command = ["paceline", "train", str(path), "--job", job, "--json", "--batch", "64"]
    command += [] if control else ["--columns=label,tags"]
    command += [] if control or ragged else ["--separator=,"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=200)
    print(f"expected: an AUC of about 0.84 for lines like {lines[:2]}")
    if done.returncode == 2:
        print(f"seen: a refusal, {done.stderr.strip()}")
        return True
    assert done.returncode == 0, done.stderr
    auc = json.loads(done.stdout)["auc"] or 0
    print(f"seen: AUC {auc}")
    return auc < 0.75


if __name__ == "__main__":
    conclude(on_cluster, main)
