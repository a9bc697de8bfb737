"""A model was trained on a table with no header. The file to score has no labels, and the header
`ad,site`. `predict` scores the header as a row, so every score is one line late. A refusal would
be fine. With --control the file to score has no header.
"""

import subprocess

from clicks import numbered

from verdict import conclude, need, on_cluster

ROWS = 100


def main(job, scratch, control):
    def run(*words):
        command = ["paceline", *words, "--job", job]
        return subprocess.run(command, cwd=scratch, capture_output=True, text=True, check=False)

    rows = [f"ad{row % 30},site{row % 7}\n" for row in range(ROWS)]
    (scratch / "train.csv").write_text("".join(f"{i % 2},{row}" for i, row in enumerate(rows)))
    (scratch / "new.csv").write_text("ad,site\n" * (not control) + "".join(rows))
    need(
        run("train", "train.csv", "--workers=1", "--batch=16", *numbered(3)).returncode == 0,
        "train",
    )

    done = run("predict", "new.csv", *["--columns=1,2"] * control)
    scores = done.stdout.split()
    print(f"expected: {ROWS} scores, or a refusal")
    print(f"seen: exit code {done.returncode}, {len(scores)} scores, stderr {done.stderr!r}")
    return control if done.returncode else len(scores) != ROWS


if __name__ == "__main__":
    conclude(on_cluster, main)
