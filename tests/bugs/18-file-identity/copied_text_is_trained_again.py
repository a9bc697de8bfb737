"""A trained text file is copied under a new name, and its lines are trained again. With --control
it is renamed.
"""

import shutil

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    first, seen = scratch / "a.csv", []

    def train():
        with paceline.connect(job) as worker:
            for step, lines in worker.steps(paceline.FilePass("p", scratch, 64)):
                seen.extend(map(int, lines))
                step.push()

    first.write_text("".join(f"{line}\n" for line in range(100)))
    train()
    (shutil.move if control else shutil.copy)(first, scratch / "b.csv")
    train()
    print(f"expected: 100 lines, each once\nseen: {len(set(seen))} lines, {len(seen)} times in all")
    return sorted(seen) != list(range(100))


if __name__ == "__main__":
    conclude(on_cluster, main)
