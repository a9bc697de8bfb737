"""Other data "goes on training the same model", and `--lr` is that "of a new model". But a model
that was made with `--lr 0.02` cannot be trained on a second day without repeating it: `train` fails
with exit code 1. With --control the second run repeats the option.
"""

import subprocess

from verdict import conclude, on_cluster


def main(job, scratch, control):
    def train(day, *options):
        path = scratch / f"day{day}.csv"
        path.write_text(
            "label,ad\n" + "".join(f"{row % 2},ad{row % (5 + day)}\n" for row in range(500))
        )
        command = ["paceline", "train", str(path), "--job", job, *options]
        return subprocess.run(command, capture_output=True, text=True, timeout=100)

    assert train(1, "--lr", "0.02").returncode == 0
    done = train(2, *(["--lr", "0.02"] if control else []))
    print("expected: the second day is trained, at the model's rate")
    print(
        f"seen: exit code {done.returncode}, "
        f"{done.stderr.strip() if done.returncode else 'trained'}"
    )
    return done.returncode != 0


if __name__ == "__main__":
    conclude(on_cluster, main)
