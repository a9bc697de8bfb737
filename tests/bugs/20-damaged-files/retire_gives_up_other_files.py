"""`paceline retire PASS day1/hour07.csv` also gives up day2/hour07.csv, though the whole path was
given. When that file comes back, it is never trained, and nothing warns of it. With --control the
two files have different base names.
"""

import os

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    folder = scratch / "clicks"
    names = ["day0/hour05.csv", "day0/hour06.csv", "day1/hour07.csv"]
    names.append("day2/hour08.csv" if control else "day2/hour07.csv")
    paths = [folder / name for name in names]
    for index, path in enumerate(paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("".join(f"{row:04}\n" for row in range(index * 1000, (index + 1) * 1000)))
        os.utime(path, (1e9, 1e9))

    def train(in_first_step=None):
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, lines in worker.steps(paceline.FilePass("clicks", folder, batch=100)):
                in_first_step = in_first_step and in_first_step()
                step.push({seen: (list(map(int, lines)), np.ones(len(lines)))})

    def lose_both():
        paths[2].unlink()
        paths[3].rename(scratch / "away")

    train(lose_both)
    assert paceline.status(job)["warnings"]
    try:
        print(f"retire {paths[2]}: {paceline.retire('clicks', paths[2], job)}")
    except paceline.InvalidArgument as refusal:
        print(f"refused: {refusal}")
    (scratch / "away").rename(paths[3])
    train()
    counts = paceline.observe(job).read({"seen": np.arange(3000, 4000)})["seen"].ravel()
    print(f"expected: the 1000 lines of {names[3]} are trained once it is back")
    print(f"seen: {(counts == 1).sum()} are; warnings {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
