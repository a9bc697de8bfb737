"""`split` leaves a table's header in its first piece only. `paceline train xaa xab` exits with 0
and no warning, but names the features of xaa by the header and those of xab by their numbers, so
the model has two unrelated halves: AUC 0.51, not 0.85. `predict` then knows only the last file's
half. A refusal would be fine. With --control each piece has the header.
"""

import re
import subprocess

import numpy as np

from verdict import conclude, on_cluster

HEADER = "click,ad,site\n"


def main(job, scratch, control):
    random = np.random.default_rng(0)
    ads, sites = random.integers(30, size=(2, 20_000))
    clicks = random.random(20_000) < 1 / (1 + np.exp(2.5 - ads % 2 * 3 - sites % 3))
    rows = [
        f"{click:d},ad{ad},site{site}\n" for click, ad, site in zip(clicks, ads, sites, strict=True)
    ]
    (scratch / "xaa").write_text(HEADER + "".join(rows[:16_000]))
    (scratch / "xab").write_text(HEADER * control + "".join(rows[16_000:]))

    command = ["paceline", "train", "xaa", "xab", "--job", job, "--workers=2", "--batch=64"]
    done = subprocess.run(command, cwd=scratch, capture_output=True, text=True, check=False)
    print("expected: an AUC of about 0.85, or a refusal")
    print(f"seen: exit code {done.returncode}\n{done.stdout}")
    if done.returncode:
        print(done.stderr)
        return control
    return float(re.search(r"auc\s+([\d.]+)", done.stdout)[1]) < 0.8


if __name__ == "__main__":
    conclude(on_cluster, main)
