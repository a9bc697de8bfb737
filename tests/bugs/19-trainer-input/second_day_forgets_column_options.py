"""A model is made with `--category ad --weight w`. The next day's `train` does not repeat those
options, as it need not repeat --lr, --seed or --positive, nor `predict` any of them. It exits with
0 and no warning, but reads `ad` as a number and `w` as a feature, and records that: `predict` no
longer uses what the first day taught. A refusal would be fine. With --control they are repeated.
"""

import subprocess

import numpy as np

from verdict import conclude, need, on_cluster


def main(job, scratch, control):
    def run(*words):
        command = ["paceline", *words, "--job", job]
        return subprocess.run(command, cwd=scratch, capture_output=True, text=True, check=False)

    def write(name, count):
        ads = random.integers(1000, 1200, size=count)
        (scratch / name).write_text("click,ad,w\n" + "".join(f"{ad % 2},{ad},2\n" for ad in ads))
        return ads % 2

    random, options = np.random.default_rng(0), ["--category=ad", "--weight=w"]
    write("day1.csv", 20_000)
    write("day2.csv", 100)
    clicks = write("day3.csv", 1000)
    need(run("train", "day1.csv", "--workers=2", "--batch=32", *options).returncode == 0, "train")
    second = run("train", "day2.csv", "--workers=2", *options * control)
    print(f"the second day's exit code: {second.returncode}")

    scores = np.array(run("predict", "day3.csv").stdout.split(), float)
    right = ((scores > 0.5) == clicks).mean()
    print(f"expected: nearly all scores on the right side, as after day 1. seen: {right:.0%}")
    return right < 0.9


if __name__ == "__main__":
    conclude(on_cluster, main)
