"""In a table with no header, semicolons and decimal commas, whose first column is a fraction,
`train` splits at the comma and takes the 0 before it for the label. It exits with 0, having trained
every example as no click. With --control the fraction is the second column.
"""

import json
import random
import subprocess

from verdict import conclude, on_cluster


def main(job, scratch, control):
    rng, path = random.Random(0), scratch / "clicks.csv"
    with path.open("w") as file:
        for _ in range(5000):
            ad = rng.randrange(20)
            label = int(rng.random() < (0.8 if ad < 6 else 0.1))
            bid = f"0,{rng.randint(10, 99)}"
            print(f"ad{ad};{bid};{label}" if control else f"{bid};ad{ad};{label}", file=file)
    command = ["paceline", "train", str(path), "--job", job, "--json", "--batch", "64"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=100)
    print(f"expected: an AUC of about 0.84 for lines like {path.read_text().splitlines()[:2]}")
    if done.returncode == 2:
        print(f"seen: a refusal, {done.stderr.strip()}")
        return False
    assert done.returncode == 0, done.stderr
    report = json.loads(done.stdout)
    print(f"seen: exit code 0, AUC {report['auc']}, log loss {report['log_loss']:.4f}")
    return (report["auc"] or 0) < 0.75


if __name__ == "__main__":
    conclude(on_cluster, main)
