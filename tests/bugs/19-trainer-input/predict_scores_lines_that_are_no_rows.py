"""`predict` scores any line that has as many cells as a row. So a `# comment` that happens to have
two commas gets a score, and all later scores are one line late. With --reordered the line is the
header of a second export, joined with `cat`, whose columns come in another order: it is scored, and
its rows are read in the first one's order. `train` refuses both files, and a refusal would be fine.
With --control the comment has one comma, or the second export has the first one's order.
"""
# Variants: --reordered

import subprocess
import sys

import numpy as np

from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def run(*words):
        command = ["paceline", *words, "--job", job]
        return subprocess.run(command, cwd=scratch, capture_output=True, text=True, check=False)

    def table(part, names=("click", "ad", "site")):
        cells = [{"click": ad % 2, "ad": f"a{ad}", "site": f"s{site}"} for ad, site in pairs[part]]
        rows = [names, *([row[name] for name in names] for row in cells)]
        return [",".join(map(str, row)) + "\n" for row in rows]

    pairs = np.random.default_rng(0).integers(30, size=(4000, 2))
    (scratch / "train.csv").write_text("".join(table(slice(None))))
    need(run("train", "train.csv", "--workers=2", "--batch=16").returncode == 0, "train")
    rest = table(slice(50, 100))
    if "--reordered" not in sys.argv:
        rest[0] = "# part 2, eu-west" + ", 7 January" * (not control) + "\n"
    elif not control:
        rest = table(slice(50, 100), ("click", "site", "ad"))
    (scratch / "new.csv").write_text("".join(table(slice(50)) + rest))

    done = run("predict", "new.csv")
    scores = np.array(done.stdout.split(), float)
    print("expected: 100 scores that fit the 100 rows, or a refusal")
    print(f"seen: exit code {done.returncode}, {len(scores)} scores, stderr {done.stderr!r}")
    if done.returncode:
        return control
    wrong = ((scores[:100] > 0.5) != pairs[:100, 0] % 2).sum()
    print(f"{wrong} of the first 100 are on the wrong side")
    return len(scores) != 100 or wrong > 5


if __name__ == "__main__":
    conclude(on_cluster, main)
