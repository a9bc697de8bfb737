"""A model was trained on a table with no header, and the file to score has the header
`click,ad,site`. `predict` scores the header as a row, with no warning, so every score is one line
late. A refusal would be fine. With --control the file
to score has no header.
"""

import subprocess

import numpy as np
from clicks import numbered

from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def run(*words):
        command = ["paceline", *words, "--job", job]
        return subprocess.run(command, cwd=scratch, capture_output=True, text=True, check=False)

    random = np.random.default_rng(0)
    ads, sites = random.integers(30, size=(2, 4000))
    rows = [f"{ad % 2},ad{ad},site{site}\n" for ad, site in zip(ads, sites, strict=True)]
    (scratch / "train.csv").write_text("".join(rows))
    (scratch / "new.csv").write_text("click,ad,site\n" * (not control) + "".join(rows[:100]))
    need(
        run("train", "train.csv", "--workers=2", "--batch=16", *numbered(3)).returncode == 0,
        "train",
    )

    done = run("predict", "new.csv", *numbered(3))
    scores = np.array(done.stdout.split(), float)
    print("expected: 100 scores that fit the 100 rows, or a refusal")
    print(f"seen: exit code {done.returncode}, {len(scores)} scores, stderr {done.stderr!r}")
    if done.returncode:
        return control
    print(f"{((scores[:100] > 0.5) != ads[:100] % 2).sum()} of the first 100 are on the wrong side")
    return len(scores) != 100


if __name__ == "__main__":
    conclude(on_cluster, main)
